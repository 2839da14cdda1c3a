# A full cache volume left no record of a change that timed out

**Found by** the fourth clients tester, a model. The cache's volume had no inodes while a replacement exited 5. That change then undid a later `publish` with the same cache directory.

**Cause.** A record that cannot be written stops no save, so the later command found nothing to cancel.

**Fix.** That command is in the position of another machine, and finds the change by its [intent](abandoned-change-undoes-publish.md#intents), within the limits listed there.

**Test.** `TestPublishCancelsTheAbandonedChangeOfAnotherMachine`, whose command has no record. The script passes unchanged, with and without `--control`.
