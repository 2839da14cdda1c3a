# A mirror forgot a later epoch when its certificate expired

**Found by** a model tester, with a link of 2 Mbit/s during a publish of 100,000 files. After a 503 for a later epoch, the mirror listed the earlier one as the newest, marked: 56 and 11 times in two runs.

**Cause.** Until its header arrived, only the freshness certificate showed that epoch, and it lasts 3 s. The wait for the epoch also watched only the ledger, so it ignored a header that arrived meanwhile, and could never succeed on a full disk.

**Fix.** The catalog keeps the epoch of the last certificate. A live path polls for that header for up to 5 s, and is then answered from it. The last epoch is kept instead of the highest, so the next certificate corrects a false one from a sole signer.

**Tests.** `TestServerRemembersALaterEpochAfterItsCertificateHasExpired`, `TestLivePathIsAnsweredFromAHeaderThatArrivesLate`. The script passes in two runs. Its first version counted the old bytes of a file, and failed after the fix too: its 503 was for an earlier epoch than the file's replacement.

**Cost.** A server that is cut off between a certificate and its header answers 503 for live paths, after 5 s, until it reaches a peer or restarts.
