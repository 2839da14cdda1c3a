# One rule for meshes of every size

**Problem.** Above 256 keys, removed ones included, a server switched to another protocol and ran votes, gossip and audits at idle priority.
The priority only helped 600 processes that shared 32 cores. It needed `go:linkname`, and could keep a killed server's ports for a minute.

| Option | Result |
|---|---|
| Always report at once | 65 attestations a second after a fault among 600 ([control-plane.md](control-plane.md)) |
| Always wait for the routine attestation | A mesh of 7 counts a new file a minute later, for no gain |
| A delay that grows with the square of the active servers, as the cost does (chosen) | The old timing below 47 servers and from 256 |

A server's own changes of state are now flooded at every size, since gossip already bounds what it forwards.

## Idle cost

Two meshes of 260 servers without files ran at the same time on one shared 32-core machine, at load averages of 35 to 50, and were measured for 60 s after 70 to 85 s.
"New" is the whole product at that time. 600 servers, and separate machines, were not measured.

| Pair | Percent of a core | Context switches a second | Resident MB |
|---|---|---|---|
| 3b09a2e; new | 0.318; 0.422 | | 51.2; 58.2 |
| 3b09a2e; new | 0.311; 0.414 | 25; 57 | 50.1; 54.5 |
| New with raw calls on peer sockets; new | 0.292; 0.382 | 27; 57 | 57.6; 57.9 |

So the idle cost grew by a third. I suspected the second goroutine that now publishes snapshots. The third pair shows another cause of the whole difference:
ordinary socket calls wake the runtime's monitor thread ([pacing.md](pacing.md#raw-system-calls)). The live heap did not grow. On the one server inspected, mapped program pages did, by 4.6 MB.
