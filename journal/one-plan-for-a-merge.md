# A merge has one plan, and one commit

**Problem.** A merge certified removals, planned again, certified additions, and then took the next ledger. Model testers showed that each boundary lost files or gave a wrong dry run:
a retirement made the bytes of the next step unreadable, and a failure left half a merge.

## The plan

The planner edits a copy of each changed path in memory, for all histories, and derives the operations from that state at the end. So an addition can use the name of a file that the same plan removes.

| Question | Options | Choice |
|---|---|---|
| Several ledgers | One for each command; oldest first; latest first | Latest first. It was the archive when the others were lost, so their changes conflict with it, and no planned version is ever ended again |
| A retired version whose name gets another file | A new certified rule; retire first; replace first | Voters allow one operation for each prior version, and count a retired file as still in the way. Replacing first keeps every listing whole. The retirement follows one epoch later, so a path that became a directory answers 404 and not 410 |
| Recognizing the versions that a merge added | One row for each, as before; one row for each commit | A publication has at most 16,384 hashes. A stage's commit is alone in its epoch, so one row names them all. Every merge therefore uses a stage. The old rows are still read |
| Whose retirement is it, if both histories have it? | Counts of versions, as before; the reason, which a merge copies; the commit's mark | Counts revived content. With the reason alone, a tester's 250 random histories broke the rules 4 times under `--overwrite /`, since its commands all had one reason. The mark misses the archives that the earlier release left half merged. So the mark decides, and the reason only for a ledger that this release did not abandon. In a mesh with both releases, merge beside the server on which the merge had failed |
| Which directory has changed? | The parent; any common directory but the root | The latter. A new array in a republished Zarr store has an unchanged parent. A false alarm costs one flag |
| A change during the upload | A precondition on every path; planning again | The first would starve beside any writer. The command plans again before the commit, and only the directories that it found unchanged are a precondition. A retirement at another path in the last round trip counts as later than the merge |

## Missing files

A read of one byte could not tell damage, a refusal and absence apart. The command now hashes the local copy, or asks for receipts without sending bytes, as `restore-versions` does.
A tester then lost files on two removed servers, which nobody asks. Recording no headers after `--skip-missing` was rejected: a shorter history could then revive what this one retired. Marks of the skipped files let merges add up instead.

## The model test

`TestMergeAgreesWithTheModel` merges one or two random histories under the voters' rules, stops after each publication, and repeats the merge. The model knows only which contents each history has saved and retired.
With 3,000 seeds and three sets of choices, the first planner failed 81 times, all by a repetition with two histories: after the commit, the later history's versions looked like those of an earlier merge.
The commit now marks its histories, and a repetition plans only their retirements. `-model-seeds N` runs more than the default 50. The final planner passed 1,500.

## Left

- A file that a lost history added and retired answers 404, not 410. An entry that is retired from its start needs a new certified rule, and adding it first would publish it for an epoch.
- A merge first refused only while another server reported a later lost retirement, lest one that is gone block all merges. That revived files, so it now [waits for every active server](bugs/merge-revives-retirement-of-offline-server.md).
- A merge still cannot say which files a later `publish` found unchanged.
