# A gateway relayed another web server's 404 for a POST

**Found by** the audit or storage tester, a model, as a lead from the code. It is a remainder of [an earlier bug](gateway-relay-sticks-to-non-mirror.md).

**Cause.** No refusal of a POST needed `Cache-Control: no-store`, because those of uploads, changes and challenges lack it.

**Fix.** Only those three routes are exempt, and not for 404, which they never send.

**Test.** `TestRelaySkipsAWebServerThatRefusesAPost` failed without the fix.

**Cost.** None beside working mirrors.
