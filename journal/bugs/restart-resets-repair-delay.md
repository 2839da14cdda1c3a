# The repair delay survives a restart

**Problem.** A server that is unverified keeps its rank for 30 minutes. Each process counted that from its own start, unless gossip still had the server's last attestation.
After a restart of the mesh, a tester, a model, waited 30 minutes for a drain of 105 MiB, and the command named no cause.

| Option | Result |
|---|---|
| Store the time at which the server became unverified | The observer's downtime and a wrong clock would count. The voter also reads that time to take over a vote, and would do so at once after a power loss |
| Let a drain ignore the delay | A server that is cut off for a minute would let a drain finish with one copy fewer |
| **Store the observed duration** | Chosen. It stops growing at the delay, so an idle mesh writes nothing |

`drain` now says how many unverified servers it may wait for, and for how long.

**"Verified since".** A node that is cut off sees every other server as offline, and itself as verified if a peer is cut off with it. After the partition it showed both as the mesh's history.
The time now restarts when more than two thirds of the operators are available again, and is marked as possibly earlier (`TestVerifiedSinceRestartsWhenAPartitionHeals`).
