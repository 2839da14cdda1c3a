# A local process could obtain the permanent control token

**Found by** the trust tester, a model: `trust/control-token-disclosed`. It listened on the admin port of a stopped server, and later drained that server.

**Cause.** The token depended only on the server's key.

**Fix.** The token also depends on a nonce that each server process draws, and that the command fetches first. A false listener gets a token for its own nonce. A Unix socket
was rejected, since it needs a new path in every configuration and unit.

**Test.** `TestControlRoutesNeedTheTokenOfThisServer` has a case for the token of an earlier process, which the constant token could not distinguish.

**Cost.** One more loopback request for each command. A command and a running server must be of the same release, so restart the server after an upgrade.

**Script.** It passes, and so does its control.
