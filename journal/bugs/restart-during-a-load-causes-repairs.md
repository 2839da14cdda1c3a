# A restart during a bulk load caused thousands of repairs

**Found by** a model. It killed 64 servers during a load of 240,000 small files, and started them again over 6 s, on a machine at a load average of up to 460.
The servers then began 2,166 routine and 724 emergency repair jobs for 137,000 objects, and recorded files at risk for minutes.

**Cause.** The first servers to start completed each batch's quorum, and a push that had failed was repeated only while the quorum lacked it. A server that the new lists omitted got no push at all.
So many files had exactly four copies, which is the threshold of an emergency. Repair fetches objects one by one, and slows down on a busy machine.

**Fix.** While a batch waits for its certificate, it is offered again every 2 s to those of its seven holders that were unreachable, starting or busy. A certificate needs a quorum of the voters, so most have started by then.
The publisher also keeps the addresses that a newer list omits. `TestHoldersThatRestartBeforeTheCertificateGetTheirCopies`, `TestUploadKeepsTheAddressOfAServerThatAListOmits`.

With 48 servers on tmpfs and four publishers of 25,000 files each, alternately, at load averages of 37 to 194. All publishers were ended after 60 s, before they had finished, and the counts are from 12 s later.

| | Objects fetched by repair | Shards still queued |
|---|---|---|
| 430dcec5 | 26,588; 33,841 | 27,723; 25,320 |
| 45df2cf5 | 687; 15 | 0; 0 |

**Cost.** One connection attempt in 2 s for each offline holder of each waiting batch. No save waits for it, beyond the usual half second for a push without an answer. A holder that starts after the certificate still needs repair.
The backups that completed the quorum stay as surplus: after the restart those two runs stored 729,000 and 787,000 copies, where the whole load needs 700,000.
