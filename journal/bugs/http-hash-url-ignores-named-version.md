# `?epoch=N&path=PATH` worked on one hash route of four

**Found by** the connectors tester, a model: `connectors/http-hash-url-ignores-named-version`.

**Cause.** The named version was compared only with a BLAKE3 hash, and looked up only in a server's own ledger.

**Fix.** Both routes use it, on servers and gateways. A whole read by SHA-256 is still checked against that hash.

**Test.** `TestEveryHashRouteTakesANamedVersion` failed before the fix.

**Script.** It passes, and so does its control.
