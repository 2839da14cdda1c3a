# A quarantined copy held the space of its own repair

Found by the storage tester, a model: `storage/quarantine-blocks-own-repair`. One flipped bit in a 30 MB file was never repaired under a quota of 50 MB.

**Cause.** A repair wrote a second copy, and deleted the quarantined one only afterwards.

**Fix.** If that does not fit, `RepairInPlace` overwrites the groups that fail verification, hashes the file and renames it back. It never writes a group that the tree proves.

**Rejected.** Deleting the quarantined copy first: it may have the last intact copy of some groups. Exceeding the quota for a while: the quota is a promise.

**Test**, seen to fail at 420af68: `TestDamagedFileIsRepairedWithoutSpaceForASecondCopy`, for a flipped bit and a truncation.

**Script.** It passes, with and without `--control`.

**Cost.** That path reads the file four times. A quarantined file that has grown is not repaired in place.
