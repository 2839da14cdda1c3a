# A secret key was cut at `#` or `;`

**Found by** a model tester. Every request got `SignatureDoesNotMatch`.

**Cause.** minio-go parsed the file again, with other rules for comments.

**Fix.** The [AWS SDK](../imports-and-the-aws-sdk.md) reads the configuration.

**Test.** `TestProfileHasOnlyItsOwnLiteralSettings`.

**Cost.** Part of the SDK's 9.1 MB.
