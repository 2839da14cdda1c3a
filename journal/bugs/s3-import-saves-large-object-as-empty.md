# An import saved a segmented object as an empty file

**Found by** a model tester. A 3 MiB object of OpenStack Swift became 0 bytes, with exit code 0.

**Cause.** Swift lists the size of the manifest, and a reader of size 0 sent no request.

**Fix.** An object that is listed with size 0 takes its size and version from a response, at the start and at the end.

**Test.** `TestBucketImportSavesWhatTheStoreServes`, against a mock.

**Cost.** Two requests for each empty object in every import.
