# An import saved a state that the bucket never had

**Found by** a model tester. A Zarr array that grew between two pages was saved with its new shape and without its new chunk.

**Cause.** The pages of a listing are no snapshot, and the last listing ignored new objects.

**Fix.** A listing of several pages is [repeated at once](../imports-and-the-aws-sdk.md#a-listing-is-no-snapshot), and must be equal.

**Test.** `TestObjectThatIsAddedToAnEarlierPageIsNoticed`.

**Cost.** Three listings for two above one page. A prefix that gains an object during the first two fails the command.
