# `retire --all-versions` exited 0 while the path stayed readable

**Found** by the history tester, a model. While the command waited at its prompt, another publisher replaced the file and retired
the old version.

**Cause.** Any later retirement of the planned version counted as the effect. In format 1 a plain replacement did too, since it
retires.

**Fix.** The retirement of a live version counts only if that version was neither superseded nor replaced; see
[publish-undoes-retirement.md](publish-undoes-retirement.md). Afterwards `CheckRetirement` lists the versions again, and reports a
conflict if the selection has a readable one that was published before the retirement, such as a new file under a directory. One
that was published later is no conflict. The voters' rule is unchanged: it only chooses between two kinds of rejection.

A lead from reading the code had a related cause, and reproduced: `retire` of a deleted path exited 0 if an earlier version had
been retired. Without a flag, only the latest version of a path is selected.

The first version of this fix ended the command with that conflict and exit code 1. The history checker then found 30 retirements
by commands that exited 1. So the command plans again, asks again on a terminal, and retires the late versions too; after 8 rounds
it exits 5. `TestRetireIncludesAFileThatIsPublishedAfterItsPlan` was seen to fail on the first version.

**Test.** `TestRetireReportsAConflictIfThePathStaysReadable` and `TestRetireOfADeletedPathIgnoresAnEarlierRetirement`, both seen
to fail without the fix. `history/retire-leaves-path-live` passes, unchanged, with and without `--control` (one run each).

**Cost.** One more poll and listing after a retirement. If the mesh fails just then, the command exits 5 although the files are
retired; repeating it is harmless.
