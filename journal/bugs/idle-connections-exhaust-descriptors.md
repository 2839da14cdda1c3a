# Idle connections used up the descriptors

Found by the trust tester, a model (`trust/idle-connections-exhaust-descriptors`).

**Symptom.** Under a limit of 4,096 open files, 4,200 idle connections stopped every other reader, the audits and the votes.

**Cause.** The limit of 16,000 connections ignored `RLIMIT_NOFILE`.

**Fix.** Package `descriptors` divides the limit among connections, handshakes, idle links, the ledger and cached objects. `doctor` warns below 16,384.
My first version read the limit once, and the script still failed: it lowers the limit of a running process. The connection table reads it for each connection.

**Remainder.** Uploads of publishers and links of members have bounds of their own, and can exhaust a very low limit. That fails operations, and deletes nothing.

**Test.** `TestIdleConnectionsStayWithinTheDescriptorBudget`, seen failing without the fix. **Cost.** One system call for each connection. A limit of 1,024 allows 256 connections.

The script passes with and without `--control` (one run each).
