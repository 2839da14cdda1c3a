# A link that a scrub restored counted as an own copy

A lead of the fourth operations tester, a model, from the code. A test of the storage reproduced it. A drain or an eviction could then rely on an adopted file.

**Cause.** The scrub gave an intact, quarantined link its name back, and did not flag its shard.

**Fix.** It records the link as a walk does.

**Test**, seen to fail without the fix: `TestLinkThatAScrubRestoresIsAttestedAsALink`. **Cost.** None.
