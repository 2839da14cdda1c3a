# Freshness certificates replace confirmation, leases and polls

**Problem.** A server showed that its epoch was the newest by polling a third of the voters. That took 39% of its CPU under warm reads, tripled the
time of a new client's read, and multiplied in a partition or after a restart. The answers were unsigned, so one lying server passed off an old version
(`TestLyingServerConfirmsAReplacedVersion`), and one voter that denied its commit caused a false 404 (`TestVoterDeniesItsCommit`).

**Decision.** 2f + 1 voters sign a header for 3 s, and a command sleeps until the signatures of earlier epochs have ended. [The design](../docs/design/freshness.md) has the rules.
The author of this entry and of the tests is a model.

## What the model found

`internal/consensus/deadline` is explored with the product's own state machine: 1 to 7 voters, liars, clock errors, lost disks, hidden certificates and changes of voters.
The first version passed 2 million schedules after one fix, the final one 300,000, and the test runs 10,000. Each of 12 mutations is refuted.

| Guess | Result |
|---|---|
| Any later voter set may acknowledge an earlier epoch | Unsafe as first written, at seed 2,158: a new voter answered from a deadline that it had fixed as a mirror, with no wait. A change of voters now voids earlier deadlines |
| A voter that skips epochs must look for a change of voters among them | Not needed: no schedule was found in 200 s. A quorum of the new voters has verified the change in order to certify the next epoch. The lookup was deleted |
| After Restart a voter must wait for a new epoch | Only if Restart has found a lock. Otherwise reads would stay marked until a save succeeds |
| Independent random steps suffice | The two mutations of Restart took 65,000 and 196,000 schedules. With idle periods and a step that uses one fault twice, 14,000 and 28,000 |

## Changes to the plan

| Plan | Built | Why |
|---|---|---|
| Three collectors in each slot of 0.5 s | One in each slot of 1 s, and two more after a failure or 0.5 s | A sixth of the calls and half of the verifications, by calculation |
| Subscriptions | One request in each slot, which every hop merges | No state to expire, and the rate is the same in a failure |
| Deadlines in voter time | On the monotonic clock | A step of the wall clock would shorten a wait |
| A nonce in the next statement | Separate statements without an expiry | They need no clock anywhere, so a server with a wrong clock uses them too |
| 2f + 1 shares replace the commits | Only a quorum of shares does | Unless there are exactly 3f + 1 voters, fewer keys could otherwise forge a header than before |
| A deadline 3 s after the epoch | The expiry of the current slot | Saves beside readers fell from a median of 5.44 to 4.69 s, in one run each |

## Audits were readers

**Wrong guess:** that an archive without readers has no demand. An auditor repeats one read in four as `curl` would, so that a mirror cannot tell them apart. At 68 idle servers
that caused 594 renewals in 19 s, and every command waited.

| Option | Result |
|---|---|
| Mark an auditor's read, or let it read only by epoch | Not built. A cheat could then tell auditors from readers |
| Mark the first read after an idle period | Not built. Most reads of a quiet mirror would be marked |
| An *instant* certificate for sparse reads: 5 at once, then 8 in 30 s | 15 renewals in 19 s at idle. At two saves a second some servers' audits still exceeded the limit, and the median save took 4.9 s |
| **The same with 8 at once, then 20 in 30 s** | No renewal at two saves a second, and a median of 1.17 s (12 voters, 20 servers) |

It costs a sparse read up to three round trips, and an idle mesh of 68 about two collections a second instead of one.

## Should additions wait?

A second scope, `live`, would cover only files that exist. Additions would then return at once, and mirrors could delay epochs that only add files. **It was not built.**
Its two gains were bounded with the one scope instead: 20 voters and 20 mirrors on the emulated reference network, two `publish` commands a second from new processes, two runs, on a machine with a load of 85 to 200.

| | Scope `all` | The best case of `live` |
|---|---|---|
| Median save beside readers | 5.44 s, and 4.69 s with the shorter deadline | 1.38 and 1.21 s, measured as `--no-wait`, which also omits the round trip for the waits |
| A mirror's CPU, with two reads a second | 20.4 and 22.5 ms/s | 20.8 and 20.3 ms/s, measured with no reader but the auditors |

So `live` would save no measurable CPU, and 3.5 to 4 s of an addition. It saves those only while no server has had a miss or a listing for 14 s, since these need scope `all`. Every `get -r` lists, and
a sparse Zarr store misses. It would cost a header field, a second deadline, and a second certificate in servers and clients. `--no-wait` gives a pipeline the same time today.
Not measured: the pages that a warm client fetches again after each renewal, which `live` would spare it.

## Measurements

68 voters on loopback, 2,000 warm reads a second for 15 s: the CPU seconds of all servers in about 19 s. One run each on a machine with a load of 160 to 700, so differences of 10% mean little.

| | 420af68 | 29ef398 | Certificates |
|---|---|---|---|
| Idle | 4.8 | 8.7 | 7.9 |
| Reads | 14.6 | 26.3 | 16.0 |
| Reads minus idle, µs for each read | 330 | 590 | 270 |
| Reads and two saves a second | 38.6 | 53.7 | 47.1, in 22 s |

A read costs less than at 420af68, and the total does not: the collections remain, at about 2 ms a second for each server.

On the 40 servers above, with a plain miss as the probe, so that a lack of a certificate is a 503:

| Situation | 503 |
|---|---|
| Two voters and two mirrors paused, two saves a second | 0 of 9,815 |
| A publish of 40,000 files | 0 of 4,453 |
| All servers killed and started | The last came 2.7 s after the start, of which a server waits 2 s for its peers |

**A bug that only real processes showed.** A mirror with a full disk retries its next epoch alone. The polls had told it of later headers as a side effect, so without them it answered 503 for every
later file. A certificate of an unknown epoch now starts a poll.

**Open.** A voter signs an epoch only once its ledger has it. If one third of the voters take over 2 s longer than another to store a very large commit, answers are marked for that time.
