# A narrowed precondition let two updates mix

**Found by** the models that added [preconditions](concurrent-publishers-mix-a-directory.md) and [narrowed them](unrelated-writer-starves-publish.md).

**Cause.** Ranges cannot separate excluded paths from extra ones, or more than 1,024 source paths from those between them. After refusals for unrelated paths the client
therefore named fewer paths. A conflict on another one was then saved beside the update, and `publish` exited 1.

**Attempt** (1e62a2a, undone). The precondition always covers every path. After two refusals for unrelated paths, each attempt first certifies cancellations, up to 8, until an epoch passes without a change
in the directory. The other writers are then waiting to retry. The client checks only the paths that changed meanwhile, and repeats a refused attempt after 250 ms.

The tester's update of 20,000 files, with `--exclude`, beside writers that never pause. Seconds for each run, on 4 servers of a shared machine whose load varied between 7 and over 200:

| Option | 3 writers | 8 | 16 | 32 |
|---|---|---|---|---|
| Narrow the precondition | | 6.9 | 9.8 | |
| One cancellation for each attempt | 14.3, 1.8, 2.6 | 26.9, exit 5, 46.0 | exit 5 twice | |
| Cancel until the manifest is unchanged twice, with a growing delay | | 3.2, 19.1, 8.4 | 27.5, 31.3, 15.4 | |
| The attempt | 26.0, 2.1 | 25.5 | 50.7, 3.7 | 17.5 |
| The attempt, without `--exclude` | 25.3, 1.9 | 15.2 | 56.5, 6.7 | 8.3 |

No command of the other writers failed. Patterns that the voters evaluate would need a new format.

**Why it was undone.** On a slow uplink it [starved an update](excluded-writer-starves-publish.md) and [other publishers](cancellations-starve-publishers.md).
The attempt's tests passed only because their writer had been changed to lose its next change to a cancellation.

## Reservations

**Fix,** by the publishing fixer, a model. The precondition always covers every path, so the voters refuse every mix. After a refusal the update reserves its paths. [Fences](../fences.md) have since replaced this.
Other commands see that when they [register](abandoned-change-undoes-publish.md#intents) a change, and wait. It expires no change, and concerns no other directory.

Rejected: uncertified patterns on which voters refuse. They do not cover source paths, and no refusal applies to a locked proposal.

Real processes, 4 servers on a loaded machine, one run each. No command failed:

| Update | Narrowed | Reserved | Slowest other writer, before and now |
|---|---|---|---|
| 20,000 files with `--exclude`, 8 writers that never pause | 11.6 s | 8.4 s | 1.0 and 1.4 s |
| The same with `--keep-extra`, 16 writers | 11.7 s | 8.2 s | 1.1 and 1.5 s |
| 5,000 replacements over 2 Mbit/s, one excluded save every 2 s | 39.9 s | 39.1 s | 3.8 and 10.1 s |

**Cost.** Writers of those paths wait for one attempt of the update. Beside a steady writer that does not wait, such as an earlier build or one whose timeout is under [a tenth](writer-starves-slow-update.md) of an attempt, the update exits 5 without its last change: `TestKnownIssueWriterThatIgnoresReservationsBlocksAnUpdate`.

That is a regression of c00520d, which stays, by the judgement of the last saving fixer, a model. The old bug was worse: readers got a certified mix of two updates that no publisher had sent, until someone published again.
Now the last change is refused, the exit code says so, and pausing or upgrading the writer ends it.

**Tests.** `TestWriterOfExcludedPathsLetsNoDirectoryMix` and `TestWriterBetweenSourcePathsLetsNoLargeUpdateMix` are the former expected failures.
The writer of `TestSteadyWriterOfExcludedPathsBlocksNoUpdate` and `TestWriterBetweenSourcePathsBlocksNoUpdate` used to edit the ledger. It is now a client with the default timeout, which starts a save before each attempt. Both were seen to fail if it ignores reservations.
