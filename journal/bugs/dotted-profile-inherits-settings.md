# A profile got the token and the endpoint of another

**Found by** a model tester. `lab.partner` read from the server of `lab`, and sent the session token of `lab` to the partner.

**Cause.** The INI library took a dot in a section name for inheritance.

**Fix.** The [AWS SDK](../imports-and-the-aws-sdk.md) reads the configuration.

**Test.** `TestProfileHasOnlyItsOwnLiteralSettings`.

**Cost.** Part of the SDK's 9.1 MB.
