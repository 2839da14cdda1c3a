# An import called an unchanged URL changed

**Found by** a model tester. Two replicas with different times, or a 206 without one, failed every attempt.

**Cause.** A differing validator counted as proof of other bytes.

**Fix.** At equal size [the bytes decide](../imports-and-the-aws-sdk.md#validators). One download still never joins two versions.

**Test.** `TestURLThatAPlainRequestDownloadsIsImported`, `TestReaderNeverJoinsTwoVersions`, `TestBytesOfAnotherVersionAreNotCached` and `TestImportRefusesBytesThatChangeBeforeTheirUpload`. nginx before two copies failed before, and passes.

**Cost.** Such a file is downloaded once more, and not cached. A real change within one download fails after 25 s, not at once.
