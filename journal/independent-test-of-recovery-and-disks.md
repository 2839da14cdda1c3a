# Independent test of the merge, recoveries and disks

The tester is a model that wrote none of those fixes. It ran the real programs as separate processes, and then fixed what it found.

## Finds

| Find | Class |
|---|---|
| [The files of an offline disk were given up](bugs/merge-gives-up-files-of-offline-disk.md) | Loss |
| [A merge revived a file](bugs/merge-revives-retirement-of-offline-server.md) that an offline server, an earlier generation or a fork had retired | Wrong answer |
| [Merges refused each other](bugs/merges-refuse-each-other.md) | Hang, caused by the new refusal |
| A walkthrough test still expected the earlier message of `disk drain` | Failing test |

A server that was admitted in lost epochs still misses the recovery. No fix was attempted: peers would have to answer a key that the archive has never had, and it would need a new admission anyway. It now has an expected-failure test.

## What held

| Check | Result |
|---|---|
| Recorded runs of a voter and 3 mirrors: three recoveries from random backups, merges killed at random, and saves and retirements beside them. Each content is checked by its hash | 4 runs before the fixes, of which one hung. 17 after them, 6 of those with the first two recoveries on the earlier release, and 11 with absent mirrors, purges, copies and damaged abandoned ledgers. No file was lost |
| The same, for retired contents | One was readable, in one seed and its 3 repetitions. The earlier release had revived it and deleted the only record of its retirement before the upgrade |
| The manual's backup and restore, 8 times beside `disk add`, `disk drain`, disk outages and kills | All 600 files were readable each time |
| A fork of 4 voters from machine snapshots | All halted within 0.3 s. The recovery and the merge kept both sides' files |
| Retention after a recovery, also on a server that joined later | The bytes went after the period |
| 30 earlier scripts of these bugs, and 13 of another tester | All pass but one, which waits less than [a pin's lifetime](bugs/lost-retired-bytes-stay.md). Two ran as copies with `--allow-retired` |

**The other tester's model** of 250 random histories reported one violation in 6 runs, and the model was wrong. It forbade a lost file at any path that the directory had ever had,
also one that was deleted before the histories parted and that the archive had not touched since. With the rule limited to paths that the archive ended later, that seed passes.

## Replaced tests

Each fails when the rule that it guards is removed, so none is weaker in effect.

| Removed | Fails |
|---|---|
| The guard of abandoned ledgers | `TestRefusedLinkKeepsEveryPin`, `TestDamagedForkKeepsUncertifiedUploads`, `TestLinksOfAnEarlierFormatReturnToTheObjectStore` |
| The period after a recovery | `TestRecoveryKeepsTheUploadsThatALostEpochMayHaveSaved` |
| The local clock; the certified time | `TestHeaderTimeAloneDeletesNoRetiredObject`; `TestRetentionIsMeasuredInCertifiedTime` |
| The later start of a restorable version's period | `TestRetentionOfARestorableVersionStartsWhenItsPathIsRetired` |

The first three now sleep instead of waiting for a deletion, so a starved machine could pass them without a collection. `TestExpiredPinDeletesNothingBeforeTheMerge` checks the rule without timing.
`TestDiskMarkedBeforeARotationStaysItsServers` and `waitForBackup` were only read, and are as strict. The planner's rewritten tests were not compared case by case.

## Not tried

- A wrong clock, and holder counts with gaps and stages, on real processes: both were only read. A busy sole voter certifies the required 10,800 epochs in hours, and a wrong clock can then still end a retention period.
- `--skip-missing` while an adopted tree with the only copies is absent.
- Read errors of a real device. Disks only vanished and returned.

## A second reading

Another model read these fixes, and ran nothing.

| Find | State |
|---|---|
| `checkOfflineDisks` took a server that gave no report for one without offline disks, so `--skip-missing --ignore-later-histories` could give up the files of an earlier release's unmounted disk | Fixed. `TestFileIsMissingOnlyIfEveryActiveServerReportsNoOfflineDisk` was added later |
| The second command of `TestMergeChangesNothingBeforeItHasEveryFile` stopped at an earlier refusal | Restored |
| `PlanAnnouncement` silences a server's report without copying the marks of a merge that a second recovery lost. A merge beside a shorter history could then publish a file that the lost one retired | [Reproduced and fixed later](bugs/merge-revives-retirement-of-another-branch.md) |
