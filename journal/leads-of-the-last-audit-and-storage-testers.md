# Leads of the last audit and storage testers

Two models read these from the code. Those of the first table were not reproduced or attempted.

| Commit | Lead |
|---|---|
| dbd9147 | Operators of one prefix count separately toward the third that waives the header check |
| 42ca51f | Ranking marked servers last favors an isolated server that never marks |

These leads were reproduced in package tests, and fixed:

| Commit | Bug |
|---|---|
| 27647d2 | [A proxy's 408 on an idle connection failed the next request](bugs/idle-connection-408-fails-request.md) |
| e4ac2bd | [The relay accepted another web server's 404 for a POST](bugs/relay-accepts-foreign-404-for-post.md) |
| 67cf3ce | [Lost files starved the search for a recoverable one](bugs/lost-files-starve-searches.md) |
| 4fad1cd | [A full server cycled among refused leases](bugs/refused-leases-hide-grantable-one.md) |
| bc2baec | [A draining server fetched at most 64 of its lost files](bugs/drain-skips-quarantined-files.md) |
| 98af29f | [The loss of `holdings.state` ended a drain](bugs/state-loss-ends-drain.md), and [a restart ended the recovery](bugs/state-loss-uncounts-full-server.md#a-restart-ended-the-recovery) |
| ded45ec | [A lagging ledger voided the pin of a valid upload](bugs/lagging-ledger-voids-pin.md) |
