# An import left out every subdirectory

**Found by** a model tester. A mock that groups keys for an empty `delimiter` gave 1 of 4 files, and `--delete` deleted the rest.

**Cause.** minio-go always sent that parameter, and returned common prefixes like directory markers.

**Fix.** No delimiter is sent, and each common prefix of a page is listed in turn.

**Test.** `TestBucketImportSavesWhatTheStoreServes`.

**Cost.** One listing for each common prefix.
