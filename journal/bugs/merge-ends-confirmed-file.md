# A merge ended a file that a later publish had confirmed

**Problem.** A lost history retires, replaces or deletes a file. After the recovery, `publish` finds that file unchanged and reports success. `recover merge` then repeated the lost change.
The publication's only trace is its fence, which leaves the table after `ValidEpochCount` epochs. A tester found it; the tester and the author of the fix are models.
`TestMergeReturnsTheLostSavesFromEveryHolder` now has that schedule. Before the fix, the merge without choices went through instead of refusing.

| Option | Result |
|---|---|
| Check the fences | Wrong once a fence has expired |
| Keep every fence after a recovery | The table grows without a bound, since nobody knows whether a lost history will appear. It also misses a publication on a fork before its recovery |
| Write a confirmation into each unchanged entry | Every `publish` of an unchanged tree would rewrite its manifest pages |
| Always keep the archive's version | Safe for saves, but a lost withdrawal would end as one line of output, and the history would count as merged |
| Merge the additions now, and leave the rest open | The history cannot count as merged, so an older holder's merge restores what this one has retired (schedule 8) |
| Change nothing until the publisher has chosen for each such path | Chosen. It needs no state and no change of the format, and matches `publish --replace` |

None but the last was built. One function of the planner writes all operations, and every kind but an addition needs `--overwrite`.
A choice must match a path of the archive, since `--overwrite / --keep MISSPELLED` would otherwise lose the file.

**Two more ways to end a version** appeared while checking that rule:

- The copy of a superseded version under `recovered/` was deleted in a second step, and a `publish` could confirm it in between. Copies now stay live, which costs their listing and their space.
- A copy replaced another file at its path, such as the copy from another lost history with the same epoch number. It now moves to `recovered-2/`.

**Left.** The command cannot say which of the listed files were confirmed. `--overwrite /` ends them all, as `publish --replace` would.
