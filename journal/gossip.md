# Digest exchanges for attestations, announcements for evidence

## Problem

Each of 600 servers signs about 650 bytes every 30 s, and every server needs all of them within 20 s: an auditor is replaced when its
newest attestation is 50 s old. Receiving and sending each one once is already 26 KB/s, against a budget of 25 KB/s for everything.
Evidence is rare, but must be everywhere in 2 s.

## Options

`go test ./internal/gossip -run Measure -servers 300 -v` runs the real service in virtual time at a 20 ms round trip, with 75 operators. Each
row changes one thing in the chosen design. Bytes are payload, sent plus received, at the median server.

| Design | Bytes/s | Delay p50 | p99 | Maximum |
|---|---|---|---|---|
| Everyone forwards everything to 6 peers, in batches | 73,400 | 0.6 s | 1.2 s | 3.1 s |
| Digest exchange every 2 s, whole attestations | 14,100 | 4.4 s | 7.6 s | 10.1 s |
| **The same with deltas (chosen)** | **6,300** | **4.3 s** | **7.6 s** | **10.0 s** |
| The same every 3.75 s | 5,900 | 8.1 s | 14.2 s | 18.4 s |

The chosen design at 600 servers: 12,400 bytes/s, p50 5.2 s, maximum 11.0 s. On 600 real processes, each attestation arrives 1.002 times. Slower
exchanges would save wake-ups but leave no margin below 20 s.

The delta coder is our own, 70 lines. The general compressors with dictionaries that I considered build tables of tens of kilobytes for each
dictionary, and here every message has its own. I did not measure them. A delta that decodes wrongly fails the signature check.

The starting design pulls from a fresh operator every few seconds. Each of those is a TLS handshake that is used once. Here the fresh operator, about every 16 s,
replaces a neighbor, so its link is used for minutes.

Evidence can be 160 KB, so it is announced and fetched. That takes three one-way trips per hop instead of one, and one copy instead of 24.
In the simulation it reaches 600 servers in 100 ms.

Announcing it on all 24 links at once was 13,000 messages among 600 servers, and [a burst](control-plane.md#what-is-left-the-burst-of-each-exclusion) that reads on the same
machine waited behind. e75d95a announces to 6 peers at once, and 0.25 to 0.75 s later to those that have not announced it themselves. Every link still carries it, so
withholding costs at most that delay a hop. Dropping the other links was rejected: reach would then depend on how many peers withhold.
The mixed benchmark at 600 servers, alternating, with 11 to 13 exclusions and no failed read in each run:

| Commit | Read p99, ms | Median | Steal time, % |
|---|---|---|---|
| 6de7c6d, all links at once | 228 / 1,261 / 209 / 4.6 | 219 | 16.9 / 5.1 / 1.3 / 0.1 |
| e75d95a | 103 / 140 / 9.5 / 5.5 | 56 | 4.3 / 5.3 / 0.1 / 0.7 |

The ranges overlap and p99 follows the host's steal time, so **this shows no gain**. I kept the change for the count of messages in the burst, a quarter.
It may have a price: the [second soak](promise-check.md) saw exclusion after a median of 4.5 s and the first after 1.6 s. Their faults and polling differ, and I did not separate the causes.

## What went wrong

**Two meshes at start-up.** With 32 servers and two bootstrap servers of one operator, about a third of the runs had not converged after 15 s. Each server chose one
neighbor per operator, hence one bootstrap server, and the two groups met only when those two exchanged: once in 24 s. A starting server now exchanges with every
bootstrap server, repeatedly, for 10 s. Start-up converges in 1.4 s at 600 simulated servers and 2.0 s at 1,300.

**Floods that fed themselves.** I assumed that urgent attestations are rare. At the start of 600 real servers, and when many fail together, nearly all are urgent. Counters after
one start: 4.6 million new attestations, 8.9 million duplicates, and 2.1 million that were verified and then found not to be new, because several peers delivered them
at once. The load failed audits, and each changed verdict was another flood. Three changes followed: batches are verified one at a time; a superseded attestation is dropped unread;
and past 45 forwards per 30 s, faster exchanges take over. With every one of 300 servers urgent within 10 s:

| | Bytes received | Delay p50 | p99 |
|---|---|---|---|
| Forward all | 1,379,000 | 0.7 s | 6.8 s |
| Forward 45, then exchange faster | 465,000 | 1.1 s | 6.3 s |

**A budget that a third party could spend.** Invalid and outdated attestations first shared one budget per sender, and exhausting it muted the sender. A cheat could
give a target its newest attestation and let the target's honest neighbors relay older ones, until the target ignored them all. I found this by reading, not by a failure. Outdated
attestations now have their own budget, which limits only outdated ones (`TestPeerThatRelaysOutdatedAttestationsIsStillHeard`).

## Growth

`go test ./internal/gossip -bench AttestationInterval` measures one server's exchanges, neighbor draws and audit snapshots for one interval, at four servers per operator, on a loaded
32-vCPU EPYC. The cost per attesting server does not grow, so the total is linear.

| Servers | 150 | 600 | 1,300 | 2,000 |
|---|---|---|---|---|
| CPU per attesting server | 256 µs | 152 µs | 161 µs | 129 µs |
| Bytes per attesting server | 330 | 326 | 325 | 325 |

Sybils add no more than their share. In the simulation, 177 servers of one operator beside 152 honest ones (2.16 times the servers, the proportion of 1,300 to 600) raise the median honest
server's traffic from 3,300 to 7,200 bytes/s: 2.18 times (`-servers 152 -sybils 177`). [thousand-machines.md](thousand-machines.md) has 1,300 real processes.

With 44 honest real processes and 52 Sybils that withhold gossip, three pieces of evidence reached the last honest server 0.33, 0.31 and 0.08 s after the first, by the
`report accepted` lines of their logs. The first two are consistent with one 300 ms wait for a withholding peer.
