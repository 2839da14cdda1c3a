# Another account's bucket outside us-east-1 could not be imported

**Found by** a model tester. A mock that denies GetBucketLocation answered 301.

**Cause.** minio-go took that denial for us-east-1, and followed no redirect.

**Fix.** A refused listing is repeated in the region that the refusal names.

**Test.** `TestBucketImportSavesWhatTheStoreServes`. Amazon itself was not tried.

**Cost.** One more request.
