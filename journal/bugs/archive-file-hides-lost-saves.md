# A fork behind its anchor was overwritten without a report

Found by the tester of the ledger's fixes, a model (`ledger-review/archive-file-hides-lost-saves`).

**Symptom.** A forked voter with a current archive file returned to the archive without `lost-changes.json`, and answered 404 for 2 hashes.

**Cause and fix.** Those of [returning-mirror-mixes-histories](returning-mirror-mixes-histories.md). The check also covers a crash between the anchor's save and the abandonment.

A `ledger.damaged-N` of the fork would refill the empty ledger, which would be abandoned again. So each damaged ledger that opens is abandoned with the fork, unless it has reached the anchor and agrees with it.
The log does not claim lost epochs for an abandoned ledger that has no lost change of files and whose last certificate no peer has. That message has no test.

**Rejected.** `checkBranch` behind the anchor: it would abandon the ledger after each ordinary restore among up to three voters.

**Tests.** The cases `isBehindAnchor=true` of `TestImportOverAnotherHistoryReportsAnObsoleteLedger`, and `TestDamagedLedgersOfAForkAreAbandonedWithIt`, seen failing without the fix.

The script passes with and without `--control` (two runs each).

Since a save needs two copies, the script's set-up is impossible: the restored voter cannot save while the other operator's only server is stopped.
The cases `isBehindAnchor=true` have the same trigger, an import over a fork that is behind its anchor. No script shows it with real processes.
