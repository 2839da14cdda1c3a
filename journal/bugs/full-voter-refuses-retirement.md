# A voter without a free block or inode refuses every change of files

**Found by** the second saving reviewer, a model, on real processes. Another program filled a sole voter's volume, and `retire` exited 5 while `status` showed a quorum. A regression of 7ac8d14.

**Cause.** The voter refuses an intent whose file it cannot create. It could still certify for a while, since its vote and the ledger's log are preallocated.

**Not undone,** by the last saving fixer, a model. The [old bug](full-voters-forget-intent.md) was worse: an intent that is only in memory is lost at a restart, and its change can then undo a confirmed `publish`.
That also rules out an exception for `ENOSPC`. This bug loses nothing, and ends once there is space. A preallocated file for the intents would fix it, and was not tried.

**Ended** by [fences](../fences.md), which store nothing before a vote. **Test:** `TestFullVoterRefusesEveryIntent`.
