# An anchored epoch that nobody else had stopped all saving

**Found by** the core tester, a model, by reading. With two or three voters, a proposer commits and anchors an epoch, is cut off before its certificate arrives anywhere, and loses its
disk. It votes only once a peer supplies that epoch, and the others cannot certify it again without that vote. We reproduced it in a cluster of voter services, not with processes.

**Fix.** The anchor stores the header's commits, in a field that its encoding already had. A server behind its anchor sends that certificate to the anchor's peers. They hold
the change set with their locks, commit the epoch, and supply it. A released voter accepts the message too.

Rejected: anchoring an epoch only once a peer has it, which widens the window in which an old disk goes unnoticed. Also rejected: voting for the anchored header alone,
which needs an import that does not extend the anchor.

**Tests:** `TestProposerThatLostItsLedgerDeliversItsAnchoredCertificate`, which times out without the message, and `TestAnchorHoldsTheCertificateOfItsEpoch`.

**Cost.** The anchor file grows by about 120 bytes for each signer. A server behind its anchor sends the certificate to up to 32 peers, at intervals that double to 15 s.
An anchor that a released server wrote has no commits.
