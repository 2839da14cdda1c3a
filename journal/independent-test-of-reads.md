# An independent test of the read path

A model that wrote none of this code did the review, the tests and the two fixes. It covers the changes from 242c180e to 0e6603bd: lookups at a lagging server,
shard hints, early connections, probes, earlier moves, the capacity estimate and the congested reader. All runs were on one shared, busy host of 32 vCPUs.

## Promises

| A read | Checked by | Result |
|---|---|---|
| Returns the right bytes or an error | 11,725 recorded cases | Kept |
| Reflects every returned command, or is marked | 10,644 reads after a publish; 187 cases on shared paths | Kept |
| Gets no false "not found", also in a partition | 3,619 cases in partitions; 134 on shared paths | Kept |
| Gets no retired or replaced bytes | 2,826 cases | Kept |
| Succeeds while an honest holder is reachable | 13,504 cases | Kept |
| Loses only time to a false hint, within the stated bounds | Review, and tests with lying servers | Two bugs, below |
| Leaves a slow holder for a faster one | The scheduler's test fixture | Broken by two slow holders |
| Sends nothing while its client is idle | A gateway, for 45 s after 3,000 reads | No connection, and at most 310 bytes on its interface |

## Recorded runs

Each had 24 servers on the emulated reference network, with 120,000 entries. The recorder replaced, deleted and retired files throughout. The checker found no violation.

| Run | Faults | Failed reads of the load |
|---|---|---|
| `wide-area run --record --rate 0.15`, seed 7101, 120 s | 17% offline, 4 cheats, `asia` paused for 25 s, which ended the quorum | 89 of 14,466: absent paths that no quorum could confirm |
| `record --shared-paths`, 150 s | 2 cheats, 3 pauses with a voter, 2 kills, a slow link, and partitions of 6 and 4 servers. A mistyped `heal` left those to the end | No load. No library read of the recorder failed |
| As the first, seed 7102, 100 s, with both fixes | 8% offline, 3 cheats, and 6 servers cut off four times for 14 s, so that they lagged | 13 of 11,992: plain reads that got 503 from a mirror that reached no holder. No library read |

No run counts how many lookups a lagging server answered from an unchanged subtree. By review that path cannot give a wrong answer: the client verifies the pages under its own root,
the server uses it only for a live file, and no query for a certificate, the membership or the holder map names a missing page.

## Bugs

| Bug | State |
|---|---|
| Two slow holders kept a reader congested, so it never asked a fast one: a median of 21 s against 124 ms | Fixed for up to three (4fadb4ca). [The rest](congested-reader.md#slow-holders-look-the-same) is a known issue |
| Only accepted shard hints counted toward their limit, and any other answer was requested again after 5 s. One cache could send 8 MiB that often for each subtree for which it ranked first | Fixed (f363e4f0): all received bytes count, and only an answer of up to 1 KiB is repeated early |

## Small links and limits

The client had its own network namespace, behind `tc qdisc add ... tbf rate 1mbit burst 3k latency 400ms`. The mesh had 13 or 14 servers. Every file was compared.

| At 1 Mbit/s, in seconds | Payload alone | 242c180e | Now | Now, one server |
|---|---|---|---|---|
| `get` of 3 MiB | 25 | 28.7, 28.0, 31.7, 30.9 | 31.3, 27.2, 29.2, 29.7 | 27.0 |
| `get -r` of 40 files with 2.6 MB | 21 | 25.3 | 27.0 | 25.4 |
| The same through a gateway, 8 at once | 21 | 32.1, 38.6, 34.3, 28.8 | 39.2, 47.7, 39.1, 46.1 | 33.2 |

The gateway has become slower on such a link, and receives about twice the payload. The first guess was the scheduler, and it was wrong. With four runs each, it took 35 to 44 s without second connections,
37 to 42 without the shared delay, 31 to 42 without overdrafts, 38 to 43 without relays and 37 to 39 without paid hedges.
Its cache ends with 0.2 to 0.6 MB of files that nobody read, so the read-ahead into the next directory, with its manifest pages, is the probable cause. [That was confirmed and fixed later](admission-window.md#the-gateway-at-1-mbits).

With `ulimit -n 256`, `get -r` of 6,041 files and 3,000 reads through a gateway, 60 at once, all succeeded, with 14 servers and with one. The gateway then had 18 or 19 descriptors.
A region with hundreds of caches was not run. By review, early connections stay within the pool's idle limit.

The capacity estimate was covered only by its unit tests and the runs above.

## Changed tests

| Test | Verdict |
|---|---|
| `TestOnlyASlowStartToAnotherRegionSendsAPieceThroughACache` | Right. Its first case, a new connection with 60,000-byte segments, now goes to the holder by design, and had been dropped. It is asserted again, with that result. The test fails with a fetch factor of 0, 1 or 8, and passes with 3 |
| `TestTrimYieldsSpareSpace` | As strict. It lost only the assertion on the idle timeout, which is gone with its last user |
| `TestDiskQueuePredictsTheWaitFromTheIntervalsBetweenReads` | The same assertions, with a new argument |
| `TestFaultyRelayIsReplacedAndThenAvoided`, `FuzzDamagedCheckpointFileIsIgnored`, the catalog's client tests and the simulator's reference load | The same assertions and values, with new signatures |

No test of these packages was deleted.
