# Trying to lose a confirmed save through recoveries

A tester, a model that wrote none of the recovery code, ran real processes under `--accelerate 10` and followed [the manual](../docs/manual/recovering.md).
A save counted as lost if it was neither at its path nor readable by hash after `recover`, `recover accept` and `recover merge`. One server always kept its disk.

**Random runs.** 15 runs of 3 rounds, with 2 to 7 operators. Each round added, replaced and retired files, and then gave each other server one fault: an old data directory,
a machine snapshot with or without its anchor, or an empty disk. Backups came from any earlier round, and some clocks were 5 hours off. No save was lost.
Only snapshots of a quorum with their anchors saved without a recovery. The return of the last server halted those, and the merge restored every file.

| Schedule | Result |
|---|---|
| A holder has the bytes and never had the lost epoch | **Lost.** The recovery expired its pin, and it deleted an upload older than 17 hours at once. Such objects now stay for the retention period (`TestRecoveryKeepsTheUploadsThatALostEpochMayHaveSaved`) |
| A lost history adds and retires a file, and the same bytes are published there after the recovery | **Lost.** The merge retired the later save. Fixed: it now stays, as a conflict |
| A lost history retires a file, and `publish --replace` repeats its unchanged bytes after the recovery | The merge retires the file and says so. [Fixed later](bugs/merge-ends-confirmed-file.md) |
| A halted voter beside recovered ones | They failed each other's audits, for an audit loss, an open challenge and misconduct. Generations now give each other no verdict (`TestServersOfTwoGenerationsDoNotFailEachOther`) |
| Operator keys sign in place of running voters, under 4 writers | 14 of 751 saves were absent until the merge, without a warning. Such a key is now refused for a reachable voter |
| A file is named `recovered` | The merge failed with a clear message, and saved nothing. Fixed: it uses `recovered-2` |
| The voters changed in the lost epochs | Merged after `recover accept` with an archive file. `doctor` did not name that step, and now does |
| Two lost histories with one path; a merge that is itself lost; a second recovery without the log; a removed server that returns | Nothing lost |
| SIGKILL 0 to 400 ms after `recover accept`, and during a merge; a merge of 15,000 changes | Nothing lost |
| Backups of different ages; backups of format 3; a recovery that is overtaken by a save | Nothing lost |
| Every voter emptied in turn; two or three emptied while the last holder is down | No save succeeded on a history without the earlier one |
| A sole voter restored or emptied, cut off or beside a restored witness | The same |
| Reads at a halted voter | Marked bytes, or 503 |

**Not tried.** Byzantine servers during a recovery, more than 7 operators, and a power loss that drops unsynced writes.
