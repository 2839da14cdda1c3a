# Leads of the last audit and storage testers

Two models read these from the code. None was reproduced. Not attempted.

| Commit | Lead |
|---|---|
| dbd9147 | Operators of one prefix count separately toward the third that waives the header check |
| 27647d2 | A proxy's 408 on a pooled connection without a request may be read as a later response |
| e4ac2bd | The relay accepts another web server's plain-text 404 for a POST |
| 42ca51f | Ranking marked servers last favors an isolated server that never marks |
| 67cf3ce | Searches for lost files share one budget with those for recoverable files |
| 4fad1cd | A server may cycle among shards whose lease is refused, and never try a grantable one |
| bc2baec | A draining server fetches at most the 64 losses that its inventory lists |
| 98af29f | The loss of `holdings.state` ends a drain. A stop before `recoverClaims` may skip it permanently |
| ded45ec | A ledger that is rebuilt from a lagging peer may void a valid `--allow-purged` pin |
