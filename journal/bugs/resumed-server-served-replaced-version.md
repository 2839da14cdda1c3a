# A server that knew of a later epoch served a replaced version

**Found by** a soak, and reproduced by a model tester: 354 marked answers in about 6 s, after a pause and a partition, on a link of 1 Mbit/s. That run was not repeated.

**Cause.** After one failed fetch of a page, or with a certificate but no header, a live path was answered from the ledger. An import also hid its epoch from reads for 0.5 s.

**Fix.** A live path or a listing is answered from the newest known epoch, or waits 5 s for the ledger and gets 503. An import announces its epoch at once. A numbered epoch and a hash stay readable, marked. A server that knows of no later epoch still answers and marks, also in the first 0.5 s of applying the next change set.

**Tests.** `TestServerBehindItsCertificateMarksPastEpochsAndAnswersNoLivePath`, `TestReadsKnowAnImportedEpochBeforeItsFirstPage`, `TestEveryRouteGivesTheTrueAnswerOrAMarkOr503`.

**Cost.** A server that is cut off during an import answers 503 for live paths whose pages it lacks, after up to 10 s.
