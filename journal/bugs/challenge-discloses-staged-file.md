# Anyone could read a staged file through challenges

**Found by** a model tester: `holders/challenge-discloses-staged-file`. Two anonymous requests returned all 60,000 bytes.

**Cause.** The ledger reports a staged object as live, so that its holders keep it, and a challenge proved every live object.

**Fix.** A reader's challenge of a staged object gets 403. It is not a signed "not claimed", which would contradict the server's inventory. The other callers of `LookupID` on the public port return no bytes.

**Test.** `TestOnlyMembersMayChallengeAStagedFile` fails without the fix. The script passes: 0 of 60,000 bytes.

**Cost.** None.
