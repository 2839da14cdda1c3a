# An unusual `Expires` header failed an import

**Found by** a model tester. One object with `Expires: 0` made its bucket impossible to import.

**Cause.** minio-go failed on a header that the import does not use.

**Fix.** The [AWS SDK](../imports-and-the-aws-sdk.md) makes the requests.

**Test.** `TestBucketImportSavesWhatTheStoreServes`.

**Cost.** Part of the SDK's 9.1 MB.
