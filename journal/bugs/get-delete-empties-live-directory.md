# `get -r --epoch N --delete` emptied OUTPUT while epoch N was being certified

Found by the command-line tester, a model (`cli/get-delete-empties-live-directory`). It needed no fault: the first poll ended before the epoch
existed, and a later one found it.

**Cause.** That of [cited-epoch-empties-copy.md](cited-epoch-empties-copy.md).

**Fix.** The same: the epoch is selected once, and an unknown one has its own error.

**Test.** `TestGetDoesNotEmptyACopyOfAnEpochThatArrivesLate`. It failed on 420af68.

**Script.** Passes: OUTPUT keeps its 50 files in 40 rounds. It also passes with `--control`.

**Cost.** See that entry.
