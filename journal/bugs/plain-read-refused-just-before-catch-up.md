# A plain read gets 503 just before its mirror has caught up

**Found by** a model: after a restart of 20 servers, 16 and 18 plain reads failed, although their mirrors answered within 2 s.

**Cause.** A starting server refused at once. That suits a verifying client, which asks another server, but not `curl`.

**Fix.** Plain requests wait for the catch-up, until 5 s after the first of them. A server that needs longer then refuses at once again. Verifying clients are refused as before.

**Test.** `TestReadJustBeforeCatchUpWaitsForIt`, which replaces the expected failure.

**Cost.** Up to 5 s before the 503 of a server that is far behind, once for each start.
