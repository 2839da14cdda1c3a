# The peer guard isolated a second server on the founder's machine

**Found by** the audit tester, a model: `audit-review3/peer-guard-isolates-second-server`. It is a regression of 773cfad.

**Cause.** Debian maps the machine's name to 127.0.1.1, which only a server with that same address could dial.

**Fix.** Every server may dial 127.0.1.1. A service on all interfaces is reachable at the machine's other addresses anyway.

**Test.** `TestPeerGuardPermitsTheLocalMachineOnlyToALocalServer` failed without the fix.

**Cost.** A member can direct a TLS handshake at a service that listens on 127.0.1.1.

**Open.** `TestKnownIssueMemberDirectsPeerHandshakesToTheHostNameAlias` shows that cost. `TestPeerGuardRefusesTheNeighborsOfTheHostNameAlias` keeps the exception to one address.
An honest peer on the same machine and a member that names another port there give the guard the same input. Asking the operator to permit the address was not tried.
