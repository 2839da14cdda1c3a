# Tests of the open bugs

A model wrote one test for each line of the [known issues](../docs/known-issues.md), from the fixers' reports.
The list was in the README then. This entry predates format 4, which made many of the tests below ordinary, or tests of a [stated limit](../docs/design/threat-model.md).

**The marker.** A test asserts the correct behavior through `knownissue.ExpectFailure`, which inverts only that assertion. A failed set-up fails the test, and so does a bug
that is gone. The test's name is the issue's name, so no second list can drift. `TestPageOfKnownIssuesListsExactlyTheExpectedFailures` compares those names, and Python's `expectedFailure`, with that list.
Rejected: `t.Skip`, which would never notice a fix, and inverting a whole test, which would hide a broken fixture.

**What the tests show.** The Go tests use package fixtures and no processes, so that they are deterministic. These show a mechanism and not the whole fault:

| Test, without its prefix | What stands in |
|---|---|
| `IsolatedSnapshotForks`, `MovedFounderFindsNoPeer` | Whether catch-up lets the server vote. No epoch is certified, and no address changes |
| `ClonedProcessSignsEvidence` | The test signs the copy's attestation. No snapshot is resumed |
| `IsolatedServerServesARetiredFile` | The Go client with only isolated servers, in place of a plain HTTP client |

The partial file of a cache with `compression` had only been read from fsspec's source. Its test reproduces it.

## Scripts that still show their bug

These are the fixers' results, and were not run again.

| Script | Test |
|---|---|
| `admitted/repair-stalls-on-full-disks`, in 1 of 23 runs | `TestKnownIssuePinnedCopyMakesNoRoomForARepair` |
| `known/stale-answers-beside-one-cut-off-server --plain` | `TestKnownIssueIsolatedServerServesARetiredFile` |
| `connectors/s3-zarr-fills-retired-chunk` | `test_retired_file_is_not_absent_with_the_listings_cache` |
| `operations/moved-server-never-finds-mesh` | `TestKnownIssueMovedFounderFindsNoPeer` |

`known/restored-founder-confirms-lost-save` passes only because it isolates the founder for less than 30 s.

## Scripts that predate format 4

One script still showed its bug and nine failed their set-up. A model adapted a copy of each, and ran it once; one needed a second adaptation. None hides a new bug.

| Script | Why it failed | The adapted copy |
|---|---|---|
| `backup-behind-archive-file` | It empties `anchor`, which `recover` has replaced | Reads and saves after `recover`, which `/readyz` names |
| `s3-zarr-fills-retired-chunk` | `retire` refuses part of a Zarr store | Shows the stated limit of s3fs, with `--allow-partial-zarr` |
| `python-cache-keeps-truncated-download` | The content cache had the second download | An error, and then all rows |
| `vote-claims-block-catch-up` | The 17th claim is refused | The emptied server catches up |
| `sole-voter-404-before-its-commit` | It expects one URL for each operator, and a `publish` that returns within 10 s | 200 from the full voter |
| `isolated-voter-404-for-signed-epoch` | `publish` does not return while one of three voters is cut off | 503 from that voter |
| `retired-version-never-deleted` | This program changes no file in format 1 | Deleted, after a retirement by 29ef398 |
| `drain-ignores-quorum` | `drain` refuses | Saving continues after its advice |
| `refusing-holders-block-repair` | It expects 7 holders, and repair has made 9 | Readable, and repaired again |
| `routing-hints-exhaust-memory` | The gateway answers listings from its cache | 20 MiB of growth after 60 answers |

## Open, without a test

| Bug or limit | Why it has none |
|---|---|
| **A wrong answer:** a server that is resumed after a long pause answers a plain read [with a replaced version](soak-and-cold-clients.md#the-first-full-run) while it catches up | Seen twice in the only full soak, and not reproduced |
| A server of an old release answers from its old epoch after `admin upgrade --force` | Seen with released programs, which the default tests lack |
| A lying mirror is outvoted only if another server of the archive file answers within 3 s | Read from the code. Since [freshness certificates](freshness-certificates.md), it applies only to the absence of a hash, which now [needs further signers](authenticated-polls.md) |
| Archive files cannot hold more than 256 MiB of changes of voters | A documented [limit](../docs/manual/limits.md#files). Not tried |
| A rejected precondition makes the next command issue a cancellation | A tester's lead, not followed. [Fences](fences.md) have since replaced cancellations |
| Some files answered 503 just after a restored voter had followed their lost history | Not reproduced: in 4 runs with a sole voter and a mirror, every read of 20 lost files succeeded for 60 s. A file that only restored servers held has no bytes, and would answer 503 |
| Beside constant eviction, a read through one of fsspec's caches can raise an error | The remainder of a fix. No test was written |
| Reads time out in the [soak](soak-after-fixes.md) | `make soak` shows it, and takes an hour and the whole machine |
| A batch above 2 MiB that fills every server [keeps 5 or 6 audited holders](independent-test-of-publishing.md#open) | It showed in 2 of 3 runs of 3 minutes, and was [fixed later](bugs/relayed-upload-onto-full-servers.md) |
| A resumed upload under faults [takes two to four times as long](final-check-of-the-promises.md#open) as its holders' caps need, and leaves surplus copies | The cause is not traced, so no fixture can show it. Its progress line has a test |
| One `publish` of 37,000 chunks timed out on a machine at a load average of 600 | Seen once, and not diagnosed |
| Auditors' plain reads [add 3 to 4 s](publishing-at-the-limit.md#what-stands-in-the-way) to a `publish` in an archive without readers | Seen in 3 of about 25 runs. The audits are random |
| On 400 separate servers, up to 27 without a fault were [unverified at once](where-the-time-goes.md#third-table-commit-daa3de7e) | Seen in one run, and not traced. It needs those machines |
| Plain reads of absent files [get 503](soak-and-cold-clients.md#open) while a bulk publish saturates the machine | Seen 7 times in one of three shortened soaks |
| A malformed `Issued` date of a `datacite.json` is [ignored with no warning](final-check-of-the-packages.md#open) | The page still has the right year |
| Formats 1 and 2 | `admin upgrade` is the fix. Ordinary tests pin several of the old rules |
| Readers ask an unverified server when no verified holder is left | Intended: the bytes are verified. The promise that such a server gets no reads omits this |
| Holders that refuse readers, cheats that stop after a partition, outsourcing, Byzantine auditor majorities, range reads by SHA-256, plain clients, old archive files, publishers' authority, bandwidth | Assumptions and limits of the [threat model](../docs/design/threat-model.md) |
| Rot that stays counted until a scrub, lagging holder counts, false link rates, small files that are damaged on every holder, updates that take several epochs, third-party clients | Limits that their pages document. Not tried |

## Second opinion on "no fix can exist"

A model that wrote none of the arguments read those behind the lost changes and wrong answers, as of ef5c8d4. It built none of the ideas. The verdicts are model-labelled.

| Test, without its prefix | Verdict | Reason, or what is left to try |
|---|---|---|
| `IsolatedSnapshotForks`, `ForkWithNewVotersOutlastsContact` | Holds | The inputs are equal, and a snapshot is restored without any step that could mark it |
| `ReturningVoterUndoesARecovery`, `RecoveryWithAClockBehindIsUndone` | Holds only for today's procedure | A deliberate recovery has an operator, who could declare it. Such a server would keep its ledger and stop saving beside the lost history, whatever the sender and the time. An accidental restore lacks the declaration, and still returns. A mistaken one would leave a fork until data is replaced |
| `ImportHidesALostChangeOfMembers` | Holds for a certain report | The server could list its former settings and keys as possibly lost, which would mostly be a false alarm |
| `VotersAcceptAReceiptOfALostHistory` | **Proves too little** | It covers a restore after the holder's last message. The bug is a restore before the submission, which a restored holder can tell the voters. Their asking would also cover a publisher that has ended. It costs a round trip for each save |
| `PinnedCopyMakesNoRoomForARepair` | Holds during the partition | The pin could end before it, while there is a quorum: voters would durably refuse a receipt whose file is certified, and a second `publish` would fetch another. That needs voters of one release. [The attempt](bugs/repair-stalls-on-full-disks.md#releasing-the-pin-of-a-certified-upload) without it let a save count a deleted copy |
| `IsolatedServerServesARetiredFile`; the bytes of `LyingServerConfirmsAReplacedVersion` | Holds | Reads are promised without a quorum |
| `VoterDeniesItsCommit` | **Does not hold** | The attempt with 2f + 1 denials ended the false 404, at a cost in availability. The argument takes a 404 for a read that must succeed, but a miss already gets 503 [after a restart without a quorum](bugs/emptied-voter-confirms-old-epoch.md#every-start). Left to try: 2f + 1, also for leases, or marking a 404 that has only f + 1 |
| Both tests of a killed Python `get` | **Proves too little** | It shows that the copying process can be killed, but that need not be Python. A detached process could finish the copy of a complete download. A kill of both, or a power loss, would remain. `get` could also refuse such a file. **Since tried:** the detached copy [corrupted a later download](bugs/python-orphan-copy-corrupts-next-get.md), also under a lock, and was reverted. Python now renames over a hard link, and refuses a locked file |
| `RcloneOverHTTPSkipsAFileAfterAFailedHead`, the retired chunk over s3fs | Holds | The client decides without an answer from a server. The accounts of their source were not checked |

The other lines claim no impossibility. One idea is not in their files: voters may refuse to sign what the rules accept, so the patterns of a
[narrowed precondition](bugs/narrowed-precondition-mixes-a-directory.md) could accompany a submission, uncertified and without a new format.

## Open after the fixes that followed b6a80594, without a test

Models read these from the code, and reproduced none.

| Suspected bug | Record |
|---|---|
| A sole server that stores an epoch in a ledger whose damage it has not noticed may be unable to import that epoch, and then stays stopped. `TestSoleServerSurvivesDamageToAnyOneFile` failed so once on a loaded machine, and passed 57 repeats of that case | None |
| Content that a merge has retired, and that a longer lost history saved again, may be deleted while that history's server is down. Holders also do not wait for a server that only lost epochs admitted | [independent-test-of-the-bulk-ledger](independent-test-of-the-bulk-ledger.md) |
| Behind a proxy, a parked read can wait through an outage and still fail | [independent-test-of-the-faster-reads](independent-test-of-the-faster-reads.md) |
| Clients with wrong clocks, and failing servers, still make further work for slow voters | [failed-renewals-overload-voters](bugs/failed-renewals-overload-voters.md#what-remains) |
| Four library answers were up to 2.5 s old while two of four voters were paused. The record lacks their marks | [review-of-the-freshness-changes](review-of-the-freshness-changes.md) |

The others of this list have since been fixed: [a slow lookup](bugs/slow-lookup-delays-every-read.md), [a merge's retired files](bugs/merge-revives-retirement-of-another-branch.md), [a holder without the epoch](bugs/holder-without-the-epoch-deletes-lost-file.md),
[a sole voter's clock](bugs/busy-sole-voter-ends-retention.md) and [a file that all holders block](bugs/blocked-file-stops-repair-of-its-shard.md). A paused virtual machine [now has a test](wrong-answers-that-stay.md).
