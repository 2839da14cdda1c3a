# A `credential_process` was refused, or ran repeatedly

**Found by** a model tester. A command without arguments or with quotation marks failed, and one without `Expiration` ran 23 times.

**Cause.** minio-go split the command at spaces, and took no expiration for a past one.

**Fix.** The [AWS SDK](../imports-and-the-aws-sdk.md) reads the configuration.

**Test.** `TestCredentialProcessRunsOnceAndItsOutputIsNotShown`.

**Cost.** Part of the SDK's 9.1 MB.
