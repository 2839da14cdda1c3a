# Leads of the fourth operations tester

The tester, a model, derived these from the code of ef5c8d4. Four others were fixed: [refusals after a restart](bugs/restarted-holder-omits-refusals.md), [a restored link](bugs/scrub-restores-link-as-copy.md),
[the bytes of a lost save](bugs/expired-pin-deletes-lost-save.md) and [the usage after an error](bugs/failed-state-recovery-ignores-quota.md). None below was reproduced.

| Lead | Assessment, from the code |
|---|---|
| `drain` does not mention `ledger.abandoned-N/files` | Those files are not in the archive. Each start logs the directory, and the manual says to publish them before the disk is discarded |
| The report of an abandoned history ignores a failed hard link | It lists the save without a file, and an expiring pin then deletes the bytes. Failing instead would leave no report on a file system without hard links |
| Rebuilding a tree ignores the reserve | The rebuild of all absent trees stops at the reserve. A scrub or an audit still rebuilds the tree of the file that it reads, since a full server must answer audits |
| A hung adopted file system blocks the scans, and probably SIGTERM | Not tried. It would stop a server, and lose nothing |
| With `--receipt-count` below 4, a drain and an eviction need fewer own copies than repair | They still leave as many as a save needs. Copies may be made and evicted in turn |
| An operator can rotate a server's key, which may end its loss delay, open challenges and conduct failures | Not examined |
| After a restore into a running server that waits behind its anchor, it still waited 10 s later | Seen by the tester, who found that the remedy in `/readyz` omits the restart. Not examined |
| More than 10 differing chunks of a small file exceed the tries of a merge | [Later changes](bugs/small-file-merge-gives-up.md) widened the search. A lying peer was not tried |
