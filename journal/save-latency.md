# Save latency with 150 voters

The target for one small file with 10% of servers offline is p50 300 ms and p99 1 s, or p99 3 s at a
100 ms round trip, and an offline proposer must not set the p99.

## Choices made before measuring

- Votes go to the proposer: 745 messages an epoch, where all-to-all takes 44,700. Each voter verifies two
  batches either way. All-to-all remains for a stalled round.
- With 10% offline, one epoch in ten has a dead proposer, so waiting out a 1 s timeout would set the p99.
  Voters probe the next four proposers at each epoch, and skip a dead one while the mesh is still idle.
- The rotation has a stride, so that 15 operators that were admitted together and fail together do not
  cost 15 rounds in a row.

## Measurements

All are from one 32-vCPU AMD EPYC with ext4 that other jobs shared, at load averages of 100 to 900, so they
are upper bounds and vary with that load. Faults start just before the first save. A save is
`Publisher.Publish` of 4 KiB, every 400 ms in open loop (every second at 600 servers). None failed.

```sh
bin/mirrormesh-testnet up --dir D --operators 150 --servers 150
go run ./benchmarks/saving -dir D -killed 0.1    # or -paused 0.1
```

| Servers, fault | Saves per run | p50 of each run (ms) | p99 of each run (ms) |
|---|---|---|---|
| 150, killed | 75, 150, 150, 150 | 195, 201, 204, 291 | 306, 284, 376, 2,106 |
| 150, paused, before the change below | 75, 150 | 220, 203 | 509, 1,283 |
| 150, paused, after it | 150 each | 227, 348, 420, 259 | 2,101, 2,188, 2,726, 1,124 |
| 600, killed; paused | 60 | 554; 623 | 747; 1,490 |
| 150, 100 ms round trip, killed; paused | 100 | 1,705; 1,857 | 2,252; 2,478 |

In the 2,106 ms run, 40 consecutive saves were slow while other tests ran. The kernel had no netem, so the
round trip was added by a temporary `-overlay` of package `net` that delays each TCP write by 50 ms and each dial by
100 ms. `Submit` took 0.42 s of those saves; the rest is the publisher's sequential requests. On virtual time
(`FULL_SIZE=1 go test ./internal/voter -run FullSize -v`), 30 saves with 15 voters offline all took 300 ms.

## Paused servers

A killed server refuses connections. A paused one accepts them, and looks reachable to a submitter that
does not vote. On virtual time, with 6 of 25 voters paused, a change that went to two proposers and one more on
each retry took 280 ms when two in a row were paused and 780 ms for three. Sending it to four at once cut
the worst case, after first detection, to 220 ms. First detection costs 500 ms.

I expected that to fix the p99 on real processes, and it did not. The servers' own histogram shows why:
over the last three runs at 150 servers, 451 of 457 calls of `Submit` took under 1 s and 402 under 500 ms, and with 60
servers 301 of 302 took under 500 ms. In a traced run, every save step above 600 ms was the publisher's first
`Refresh`, before any vote. The paused target was missed end to end.

A refresh polled three voters and needed two. It now asks spare ones when they are slow. After that change, two runs with
60 servers and 6 paused, one save every 250 ms, gave p50 161 and 132 ms and p99 565 and 869 ms; two runs before it gave
p99 1,387 and 871 ms. [docs/development/scale.md](../docs/development/scale.md) has a later run with 150 voters on separate machines.

## CPU

An epoch costs 22 to 31 ms of CPU on each of 150 voters, all of the server's work included. Batch
verification is 46% of it: about 5 ms for each of the two quorums. A server that does not vote verifies one.

| 101 signatures, three runs | CPU (ms) |
|---|---|
| `ed25519consensus` (kept) | 4.6, 4.7, 4.1 |
| `curve25519-voi`, ZIP 215 | 2.6, 2.6, 2.2 |
| The same with cached keys | 2.5, 2.2, 1.6 |

The faster library would save about a fifth of an epoch's CPU. It has had no release since 2023, which is too
much risk for the code that decides what is certified. Caching decoded keys in a batch verifier of our own would
save about 4%, by the profile, and was not built.

## From submission to certificate on the reference network

R is a proposer's round trip to a quorum: 160 to 280 ms with a tenth of the servers paused, or 90 ms where two regions still make a quorum.

| Step | Round trips | Needed for safety |
|---|---|---|
| A server without a vote opens a link to the proposer | 3, if the link is closed | No |
| It is epochs behind, learns the round, and opens another link | Up to 4 | No |
| The change reaches the proposer | 0.5 | Yes |
| An epoch in progress ends | Up to 2 R | Yes, without pipelining |
| Prepare, then commit | 2 R | Yes: one phase forks or deadlocks with a third of the voters faulty |
| The certificate returns | 0.5 | Yes |

A paused proposer is suspected four epochs ahead, and costs half a round trip. So only the first two rows could go. A server without a vote now also
hands the change to its operator's voter.

Virtual time, 40 voters among 120 servers, 71 saves through servers whose links are all closed (`FULL_SIZE=1 go test ./internal/consensus/voter -run WideArea -v`):

| Design | p50, p90 with a save every 5 s (ms) | With two a second (ms) |
|---|---|---|
| Direct only | 620, 1,554 | 733, 1,398 |
| Probe three nearby voters, and use the first instead (bcecba9) | 370, 700 | 499, 844 |
| **The operator's voter and direct, at once** | 420, 760 | 493, 961 |

Real processes on the emulator, 40 voters among 100 servers, a tenth paused, 40 saves of 4 KB at two a second, each from a new client that knows only servers
without a vote. Each pair ran side by side, once, on a loaded machine.

| Design | `POST /v1/changes`: p50, p90 (ms) | Whole publish (ms) |
|---|---|---|
| Direct only; probe first | 662, 932; 722, 1,007 | 1,343, 1,776; 1,427, 1,730 |
| Direct only; both at once | 736, 1,065; 743, 1,011 | 1,341, 1,598; 1,373, 1,699 |

I expected the model's gain, and there was none. Probably gossip and audits keep most links open among 100 servers, and the clients reuse a few of them. Probing first
then only adds delay, so it was removed. Both at once costs nothing measurable, and is kept for 600 servers, where far fewer links can be open. That gain is shown only in the model.

Not built: sending commits to the submitter too, which would save under half a round trip and needs a new format; and prepares from all to all, which would save
half of R for 22,000 messages an epoch.

## The tail under the reference load

The p99 was 7 to 14 s, against a p50 of 4.6 s. A model timed each step of 140 saves at b01715cf, with seed 9612 of the 60-server run. In ms:

| Step | p50 | p90 | Maximum |
|---|---|---|---|
| Plan | 24 | 40 | 121 |
| Upload | 280 | **3,335** | **5,689** |
| Submission to certificate | 504 | 836 | 1,516 |
| Proof and acknowledgements | 205 | 277 | 480 |
| The wait for freshness | 3,490 | 3,891 | 3,958 |

The nine slowest saves each spent 5.2 to 5.7 s in the upload. No round of an epoch expired, so offline proposers, which I had suspected, were no cause.
When four of a file's seven holders are faulty and one of those is paused, the backup starts after the stall timeout. That is stretched up to sixfold while the uplink looks full,
and it looked full whenever the bytes of 4 s were below 8 times those in flight. Two saves of 16 KiB a second meet that on any link.

| Option | Result |
|---|---|
| The peak rate instead of the mean | At the threshold for this load, by calculation. Not built |
| A quick delivery ends the congestion | On a full link with a short buffer, some requests are quick by chance. Not built |
| Only the progress of a request that has run for 0.5 s shows congestion (f7f51d1a) | **Failed** the test of a slow uplink in a quarter of its runs, with up to 15.7 MB sent for 10 |
| The same, only while under half of the window is in use (chosen, b80c5d3a) | That test passes 48 of 48 runs, and the timeout is not stretched in virtual time |

**The gain is not measured on real processes.** Of three pairs at 5% of the reference rate with 15% offline, half of the runs exceeded their time limit.
The one complete pair had no such tail before either: a p99 of 5,701 before and 5,359 after. Another seed had 5,586 after.

What remains is the stall timeout itself, twice the slowest receipt. An unverified holder still counts toward the four until then.
