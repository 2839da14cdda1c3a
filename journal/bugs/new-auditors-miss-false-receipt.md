# New auditors missed a false receipt

**Found by** the journal of 420af68 (J21). A model reproduced it in the auditors' simulated mesh of 32 servers, not with processes: the signer's auditors
were killed 5 s after the receipt, and it was still verified 4 minutes later.

**Cause.** Only a current auditor drew files from a receipt, and it asks for them a minute later.

**Fix.** Every server draws for every signer, and keeps each sample for 150 s. A new auditor requires those files, from the time of the draw, unless the signer has restarted since.

**Test.** `TestNewAuditorsRequireTheFilesOfARecentReceipt` failed without the fix. In it, a substitute holder and a signer with a replaced disk stay verified.

**Cost.** A server checks up to one receipt of each signer in 30 s, not only of those that it audits: by calculation at most 20 signatures a second among 600 servers.
It decodes a change once more for that. The CPU time was not measured.

**Left.** The samples do not outlast a restart of the new auditor or of the signer, and a new auditor that does not vote may have skipped the change set.
