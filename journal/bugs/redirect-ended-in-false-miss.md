# The stable address redirected to a false 404 or 410

**Found by** two model testers, with a mirror that was suspended for 1.4 s during a publish.

**Cause.** The mirror lacked the tag's epoch, fell back to the hash, and confirmed that miss with a certificate of the earlier epoch.

**Fix.** The mirror resolves the tag's path and epoch, which looks for a later epoch, and never the hash. It answers 503 if it still lacks the version.

**Tests.** `TestRedirectToAMirrorThatLacksItsEpochEndsInNoMiss`. The script of the 404 passes. That of the 410 passes as a copy that adds `--allow-retired` to its publish.

**Cost.** None: it saves a lookup.
