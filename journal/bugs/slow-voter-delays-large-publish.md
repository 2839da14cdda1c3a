# One slow voter doubled the time of a large update (narrowed)

**Found by** the third consensus tester, a model (`consensus-review3/one-slow-voter-delays-large-publish`). With the next proposer at 1 Mbit/s, an update of 3 MB took up to 42 s,
against 19 s before [replication](large-publish-stalls-on-shaped-peer-port.md).

**Cause.** A server sent one copy at a time, so a slow receiver held up the next copy for 36 s although the uplink was idle.

**Options,** by the consensus fixer, a model. Times are virtual, with two stalled proposers among seven:

| Option | Without replication | During it |
|---|---|---|
| None | 75 s | 41 s |
| No limit outside replication | 41 s | 75 and 111 s, by the same path as above |
| The first two slow copies hold up the next for only 12 s. Chosen | 41 s | 63 s |

**Test,** seen to fail: `TestStalledReceiversDoNotBlockOtherTransfers`. The script passes, with 16 and 22 s (one run).

**Cost.** With every uplink at 1 Mbit/s, 20 copies in place of 17. That script passed four times, and its slowest small saves took 47, 11, 20 and 6 s, against 9, 6 and 46 s before, on a loaded machine.

**Open.** `TestKnownIssueStalledProposersDelayALargePublish` shows the 41 s. A fix is left to try: measure the progress of a transfer, and so tell a slow receiver from a slow uplink.
