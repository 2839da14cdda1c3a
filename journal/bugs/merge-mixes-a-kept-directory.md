# A merge mixed two versions of a kept directory

**Problem.** A lost history had added files to a directory. After the recovery, `publish --replace --delete` saved a version without them.
`recover merge --overwrite / --keep DIRECTORY` added them again and exited 0, so the directory had 9 files of one version and 3 of another until the next `publish`.
The [final check](../final-check-of-the-promises.md) found it in the third of its recovery runs, as 12 mixed listings and 14 old, unmarked reads. The tester, who also wrote the fix, is a model.

| Cause | Fix | Test, which failed before |
|---|---|---|
| `--keep` applied only to a path with a live version | A lost addition to a kept directory goes to `recovered/` | `TestMergeAddsNothingToAKeptDirectory` |
| A path that the archive had added and then deleted or retired counted as unchanged, against the manual | It is a conflict, unless only merges have added its versions | Two cases of `TestMergeRepeatsOnlyUnopposedChanges` |

Applying the first rule to `--keep /` too was rejected on paper. That option declines every ending of a version, and would then also move every lost data set to `recovered/`, divided by epochs.

**Left.** A `publish --delete` that only confirms a path's absence leaves no trace once its fence has expired. So a lost addition still joins a republished directory that no `--keep` names. The manual says so.
