# The end of a partition closed an open challenge

**Problem.** In [two shortened soaks](../soak-under-format-4.md), a `drop-parts-silent` cheat was verified in 11% and 17% of the views after its detection. The checker allows 3%.
The faults of those records were reconstructed, and the records were not available to the model that traced this. So the cause below is one that the product had, and is not proven to be theirs.

**Cause.** A cheat that is caught inside a partition has auditors of its own side. After the heal its usual auditors return, and took over samples only from servers
that *they* had seen as its auditors. If none was on the cheat's side, they drew anew and passed it. Their majority then deleted the stored samples on the small side.
By calculation none of 7 is on a side of 18% in 25% of the cases, and on one of 10% in 48%. The soak has both, and starts cheats inside them.
A cheat without 2% of its bytes passes a whole round, 35 samples by byte, about half of the time. So it stays verified for about a minute, which is 10% of what was left of a run.

**Reproduced** with real auditors on virtual time, in `TestOpenChallengeOfPartitionStaysOpenAfterIt`. Without the fix, the cheat was verified 2 s after the heal in 6 of 6 runs that reached it.
The other 14 failed earlier, since the test's first version allowed only a minute for the detection. With the fix, 30 of 30 runs pass.

| Option | Result |
|---|---|
| **Ask the open samples with which a server comes back online** | Chosen. A sample needs no trust: an honest server answers it |
| Take samples from anyone's verdict | Not built. 200 liars could add 6,400 samples to each audit of one server, past its limit on challenges, and so make it unverified |
| Count the returning server as a former auditor | Not built. Liars could fake a partition, and vote on any server |
| 300 samples after each partition | Not built. It costs most when the mesh is busiest, and misses a small loss that was already found |

**Remainder.** Seven lying operators that go silent and return can fill the list for one server, which restores the old behavior. If the cheat's attestation arrives before its accusers',
it can be verified until theirs does. The other side of a partition that lasts under a minute sees nobody return, but the cheat's auditors have then hardly changed.
