# A small `publish` cancelled no abandoned change

**Found by** the publish tester, a model. An interrupted `retire` took effect after a later `publish` of one byte with the same cache directory.

**Cause.** A small save in which every file changes starts on one server's answer. Only the other path [cancelled](abandoned-change-undoes-publish.md).

**Fix.** With an abandoned change on record, no save starts that way.
A model also found, by reading, that `GetLastValidEpoch` could not decode a cancellation, which therefore preceded older publications in the voters' pools. It now decodes it.

**Tests.** `TestSmallAdditionCancelsAnAbandonedChange` and `TestCancellationReportsItsLastValidEpoch`, both seen to fail without the fix.

**Cost.** One directory listing for each save. Before format 3 a record lasts until its change expires, and small saves take more round trips meanwhile. Not measured.
