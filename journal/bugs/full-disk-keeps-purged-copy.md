# A full mirror kept purged bytes that had a second path

**Found by** the last reviewer, a model, as a gap of [purges on full disks](full-disk-keeps-purged-bytes.md). The first epoch that a mirror could not store gave a file's bytes a second path. It still stored them 100 s after their purge.

**Cause.** The ledger's index already had that epoch, and its manifest did not. The search found no such version at the new path, and counted it as readable.

**Fix.** Such a location is skipped if the newest manifest has a changed version of those bytes at that path. Each changed version must be retired, as before.

**Test,** seen to fail: `TestPurgeIsFoundWhileTheIndexIsAheadOfTheState`. It also checks that either live path keeps the bytes.

**Cost.** A set of paths for each purged object.
