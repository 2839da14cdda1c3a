# A failed directory read skipped the cancellation of an abandoned change

**Found by** the second clients tester, a model, from the code.

**Cause.** Any error from listing the [records](abandoned-change-undoes-publish.md) counted as an empty list, and any failed `stat` as a removed record.

**Fix.** If the directory may have records, the command cancels every publication up to its own epoch. A directory that is absent or that the user cannot reach has none.

**Test,** seen to fail: `TestUnreadablePendingLogSkipsNoCancellation`.

**Cost.** One more epoch for each command while the error lasts.
