# A second start forgot that a voter had lost its votes

**Found by** the second storage tester, a model (`storage-review2/second-start-forgets-lost-votes`). A restored or emptied voter answered 503 without a quorum, as [intended](emptied-voter-confirms-old-epoch.md).
After a restart or a reload it confirmed an old epoch, and `get -r --delete` deleted a correct local copy.

**Cause.** The loss was remembered only in memory. The first start removed its signs: the ledger caught up with the anchor, and the voter could save a state before Restart had finished.

**Fix,** by the recovery fixer, a model. The voter syncs the empty file `voter/unknown-votes` before the ledger catches up, and deletes it when Restart has finished.

**Options not taken.** A field in the voting state would change a released format. Failing the start if the file cannot be written would stop reads on a full disk, so each step of the voter tries again.

**Test,** seen to fail: `TestLostVotesStayUnknownAcrossStartsUntilAQuorumAnswered`.

**Cost.** One empty file and two syncs of directories, not timed. A server that has never voted keeps that file. By reading, the old behavior remains if no attempt to create it succeeds while the ledger can be written.

The script passes with and without `--control` (one run each).

The rule now applies to [every start](emptied-voter-confirms-old-epoch.md#every-start), so the file is neither written nor read.

The script later failed its set-up once, and no log of that run was found. Nine further runs passed, so the cause is unknown.
