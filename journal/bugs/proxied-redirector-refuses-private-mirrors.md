# Behind a proxy, the redirector took a private archive for public

**Found by** the serving reviewer, a model: `serving-review/proxied-redirector-refuses-private-mirrors`. It answered 503 while `get` read the file.

**Cause.** A gateway has its own address guard, which [an earlier fix](proxy-guard-stalls-private-publish.md) missed. A server's guard permits private networks anyway.

**Fix.** It gets the voters' prefixes from the client, through `Client.ListVoterPrefixes`.

**Test.** `TestGatewaysGuardKnowsTheVotersPrefixes` failed without the fix.

**Cost.** One exported method.

**Script.** It passes, and so does its control.
