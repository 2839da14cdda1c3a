# A relayed lock stopped all epochs

**Found by** the peers tester, a model, with the script `peers/relayed-lock-stops-epochs`. One faulty proposer sent a proposal with
an unsigned lock and asked for it to be relayed. The honest voters then ignored each other until they were restarted.

**Cause.** `relayProposal` copied the whole message before its lock was verified, and a receiver blames the sender of an invalid
field. `Entry` and `Observed` could pass a relay unverified too. Distrust ended only with the epoch, which could no longer end.
The simulator missed it because its Byzantine voters sent only the messages that we had thought of.

**Fix.** The relay builds a new message from its own verified state: the round's entry, the accepted vote and header, and the change
set. Distrust expires after 8 round timeouts, so a released relay, which still copies the lock, delays an epoch and cannot stop it.

Rejected: verifying the lock before the relay. A relay skips a lock that ranks no higher than its own, an entry of its own round and a vote
outside its window, so each of those would have needed a forced check.

**Tests,** each seen to fail without the fix: `TestRelayForwardsOnlyVerifiedFields`, `TestDistrustExpiresWithinTheEpoch` and
`TestCorruptionSchedulesAreSafeAndLive`. The last corrupts every field of every kind of message by reflection, and requires liveness.
It violated `no-false-accusation` in 17 of 1,000 schedules before the fix, and no property in 100,000 after it.

**Script:** passes, with and without `--control`.

**Cost.** A faulty voter can cause one failed verification every 8 s instead of one in each epoch. No format changes.
