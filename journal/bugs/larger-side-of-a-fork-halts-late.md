# The larger side of a fork halted late

**Found by** a model tester: 29 servers halted in 2 s, and none of the other 72 had after 38 s. They went on confirming saves.

**Cause.** With equal epochs a server meets the other history only in its random comparison, once a minute, and a halted server told nobody.

**Fix.** A server that halts for a fork notifies a server of each operator, and repeats that at its comparison interval. The receiver runs its ordinary comparison with the sender, so the notice needs no trust.
Sending the stored proof was rejected: it is the other side's chain, which proves nothing to that side. Comparing more often would cost every healthy mesh.

**Test.** `TestHaltedServerHaltsTheOtherSideOfItsFork`. The run of 101 real servers was not repeated.

**Cost.** A new peer method, `catchup.halted/1`, which earlier releases refuse. A lying member can cause one comparison a second, and can use up that allowance, which leaves the random comparison.
