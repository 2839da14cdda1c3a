# A restart cancelled the scan for lost files

Found by the operations tester, a model (`operations/restart-cancels-scan-after-restore`).

**Symptom.** A mirror that restarted 3 s after a restore never fetched a file that its backup lacked, and counted as its audited holder.

**Cause.** The request for the scan was only in memory, and the state was saved with the directories' current fingerprint before the scan had finished. The scan that follows any lost file had the same mistake.

**Fix.** While a scan is requested, the state is saved with a fingerprint that matches nothing.
**Rejected.** The zero fingerprint of [unconfirmed claims](inventory-ahead-of-ledger.md): two crashes in a row would then withdraw the whole inventory.

**Test.** `TestRestartRepeatsUnfinishedScanOfChangedDirectories`, seen failing without the fix. **Cost.** An interrupted scan starts again from the first shard.
