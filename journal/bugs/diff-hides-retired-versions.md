# `diff` did not show what a stolen key had retired

**Found by** the operator tester, a model: `operator/diff-hides-retired-versions`.

**Cause.** It compared only the versions that were live in its two epochs. An old version, or a file that was published and retired between them, did not appear.

**Fix.** `diff` prints a `retired-version` line for each such version, and its JSON has `retired_versions`. A new kind in `changes` or in `Client.Diff` was rejected: a program
that deletes its copy when `After` is nil would delete a live file.

**Test.** `TestDiffListsEveryVersionThatWasRetiredBetweenItsEpochs` failed before the fix.

**Cost.** A second scan of the changed pages, and memory for the retired versions. Not measured.

**Script.** It passes, and so does its control.
