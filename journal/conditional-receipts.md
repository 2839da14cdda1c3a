# A pin ends when its save is decided

**Problem.** A receipt named only objects, so it could be used for any path until its last valid epoch. The pin had to last as long: 1,000 epochs, or 17 hours in an idle archive.
A full server could not displace such a copy for a repair (`TestPinnedCopyMakesNoRoomForARepair`).

| Option | Result |
|---|---|
| End the pin once the object is live | Unsafe: a second publication can still count the receipt, and an auditor then fails an honest signer |
| Void a receipt when any version of its object is added | Pipelined batches that share one small file would void each other |
| A path and a prior for each object | Up to 5,000 paths in an offer and a pin, and as many lookups |
| **The path and the prior of the first operation** | Chosen. A publication is atomic and each prior is used once, so one operation decides the whole list. It adds one flag to a change |

A holder tests whether the path has moved *past* the prior, not whether it differs, because it may be behind the publisher. The pin then lasts for the receipt grace period and
one pass lifetime, 150 s, in which auditors may ask for the files. That timer is not stored, so a restart only prolongs a pin.

**Lost histories.** Three guesses told the pins of a lost history from others, so that a purge could ignore them: a suffix for uploads that accept no purged object,
the time of a header in the name with a search for its certificate, and a rule for pins too far ahead. A recovery now skips past every earlier epoch, so those pins have expired. All three are deleted.

**Not ended by that.** If every signer is restored between its receipt and the certificate, and no epoch is lost, there is no recovery. The signers have then lost bytes that they signed for,
and fail their audits (`TestKnownIssueReceiptsOfALostHistoryUnverifyEveryHolder`).
