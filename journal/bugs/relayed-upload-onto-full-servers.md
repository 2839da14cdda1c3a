# A relayed upload onto full servers ends with fewer than seven holders

`TestPartitionsLeaveNoExtraHoldersAndBlockNoSave` ended with six audited holders when its save was [relayed](../upload-relay.md#small-batches).
There were two causes. The author and the testers are models. The runs had `minRelayedBytes` at 64 KiB, on a loaded machine, and waited 40 s for the holders.

| | Failed runs | Files below seven holders in a failed run, of 80 |
|---|---|---|
| Before | 3 of 6 | At least 10 in each of the two that I read |
| Only a receipt protects a shard | 2 of 12 | 1 |

## Fixed: a refused upload prevented eviction

A shard was kept for an hour after the server had looked up any offered object of it, even one that it then refused for lack of space.
A push stops at its first refused object, but a job looks up all objects of a request first. So one failed attempt could protect most surplus shards, whose eviction was to make room for it.

Now only a receipt protects them. The pin already keeps the offered objects while the upload runs. `TestOnlyAReceiptKeepsASurplusShardFromEviction` fails without the fix.

## Fixed: only four holders got an offer

A server is full with less than a twentieth of its space, at most 256 MiB, available. It still accepts an upload that fits, but starts no routine copy.
A relayed batch went to four holders, and relied on routine copies for the rest. Seven full servers got exactly four copies of each file, where a push made seven.

| Option | Result |
|---|---|
| A full server fetches the new files of its claimed shards if they fit | Not built. A server that returns from an outage would use up the margin that is reserved for lost files and emergencies |
| The publisher also gives each full holder of the seven a job | Not built. The directory does not say which servers are full |
| **Every batch is offered to all seven, and the jobs outlast the publisher** | Below. It deletes the prediction of the fastest quorum |

The first design had rejected that option because a holder's repair fetched the same bytes beside its job. Routine repair now skips an object with a running upload.
An emergency does not, so a source that trickles can delay a sixth or seventh copy, and no earlier one.

| | Four offers | Seven |
|---|---|---|
| The partition test with a relayed batch: failed runs | 2 of 12, above | 0 of 12, and 0 of 12 with a pushed one |
| 512 files with 10% paused and 30% slow holders, virtual time | At most 4.7 s in 160 runs | 3.2 to 4.1 s in 60 |
| `mixed:0.5`: seconds to the exit | 8.7, 11.4, 7.7 | 8.4, 7.2, 9.7 |
| Then to seven copies | Over 12, three times | 1.6, 5.9, 0.9 |
| `large:0.25`: seconds to the exit | 7.5, 8.2, 9.0 | 8.9, 8.1, 8.2 |
| Then to seven copies | Over 12, over 12, 11.5 | 1.4, 3.9, 2.0 |

The last four rows are alternating runs of `benchmarks/data-sets.sh --cases publish --replication-timeout 12s` with three seeds. Both sides had [secondary copies](../secondary-copies.md).
The load average was 120 to 340 on 32 cores, so they show no change of the time to the exit. The full sizes, `chunks` and an idle machine were not measured.
The limit is the slowest holder's link: 1 GiB takes 172 s at 50 Mbit/s, and about one shard in five has such a holder.

### Jobs waited for each other

With seven offers, `TestUploadOutlastsKilledRelaysHoldersAndPublisher` failed in 3 of 5 runs. I first blamed the concurrent pieces of a capped holder, which complete together.
Sampling the temporary files showed five holders at one offset for 15 s instead. After the feeder's death the publisher promoted an arbitrary holder, and the others tried
their five remaining sources in turn, for 3 s each. Now the jobs and the publisher use one order of successors, and equal holders form a binary tree instead of a chain of six. The test then passed 8 of 8 runs. All but the first of these runs logged the offsets, and waited 25 s instead of 5 minutes.

### Relaying small batches too

That would leave one kind of source. With `minRelayedBytes` below zero, 50 saves of 16 KiB on 28 servers with 10% offline took these p50; p99 in ms, beside a mesh with pushes:

| Seed | Pushed | Relayed |
|---|---|---|
| 7401 | 4,618; 5,610 | 4,896; 5,885 |
| 7403 | 4,748; 5,706 | 5,082; 8,165 |
| 7402, at a load average of 860, with unverified servers that had no fault | 25 saves failed | 8,950; 15,744 |

Relaying costs about 0.3 s of round trips, and a paused feeder costs its timeout of 2.5 s. So the publisher remains the source of a small batch.
Both sizes now have the same holders, the same backups and the same end.
