# Reads under freshness certificates

**Problem.** A new client's read took a median of 262 to 364 ms on 60 servers in namespaces, against 89 to 130 ms at 420af68. Its first server polled a third of the voters,
and the client then asked a second seed. A marked response made the client discard the bytes, send up to five lookups and poll, so a partition or a restart multiplied the load.
None of this was signed, so one server could still pass off a replaced version.

**Decision.** The certificate in the first answer covers the whole cache until it ends. The client's confirmation, cross-check, isolation probe, polls for paths and limiter of lookups are gone.
`internal/transfer/renewal` holds the remaining decisions. [The design](../docs/design/reads.md#resolution) has the rules.

## Options

Only the chosen design was built, so the other rows are reasoning, and no part of it was timed alone.

| Question | Chosen | Rejected |
|---|---|---|
| What keeps a cached path right? | The client's own certificate | The holder's 409 for a changed path. It is unsigned, and a false one cost a poll. With a certificate it adds nothing to the promise |
| The root moves twice a second | An answer brings the changed interior pages | Without them every renewal turns all cached paths into lookups. Staying on an old root needs a second scope of certificate |
| An idle client's certificate has ended | It asks the holder and a server at once, and holds the bytes back | A lookup first costs a round trip. Renewing on a timer keeps every command waiting |
| A certificate expires in transit | It is checked against the time at which the query was sent | Checking it on arrival makes a slow mesh look like a wrong clock, and every such read would ask the voters for a nonce |
| A backlog of cold reads | Reads that lack the same page share one query | 128 slots with three timeouts |
| A marked answer with the file | It is kept | Asking further servers multiplies requests in a mesh without a quorum. The price: a new client whose first server is cut off gets the old version, with a warning, although others have the new one |
| A marked miss or listing | One search of 8 servers in 10 s | Failing at once, which one isolated server would cause |
| A miss in the cache | It still asks one server, as a hit asks one holder | Answering from the cache is right too, but hides a file that was published without the wait |

## Measurements

32 vCPUs of an otherwise idle sandbox, 60 servers, `MTU=60000 benchmarks/wide-area-namespaces.sh`. They include the servers' side of the certificates, and the other changes of format 4.

All servers killed for 10 s: `--duration 50s --rate 0.5 --event kill-all --event-start 15s --event-duration 10s`, seeds 1 to 3, alternating. The p99 in ms:

| Seconds after the restart | 29ef398 | Now |
|---|---|---|
| 5 to 15 | 22,137; 10,527; 8,802 | 1,915; 1,450; over 1% failed |
| 15 to 25 | 11,216; 1,627; 1,627 | 326; 231; over 1% failed |

The goal of 1,000 ms is missed. Reads that are scheduled at the restart take 5 to 8 s, and their backlog reaches into the first window. [A later entry](reads-after-a-restart-of-all.md) traces that.
In the third run the sandbox's CPUs waited 421 s for the host's, against 2 to 15 s in the other five. The mesh did not recover before the load ended, and mirrors refused reads as busy.
Whether 29ef398 or an undisturbed machine would do the same with that seed was not measured.

One run each, with no run of 29ef398 beside it:

| Run | Result |
|---|---|
| `--seed 1 --duration 60s` | One-shot p50 100 ms and p99 487 ms. Warm 38 and 339 ms. Plain 144 and 666 ms. None of 120,275 reads failed or was marked. Saves: p50 5,173 ms with their wait |
| 60 servers on 4 cores, restarted during a bulk publish and 2,000 reads/s | None of the 58,045 reads after the restart failed. The median was back under 100 ms after 8 s |
| 68 voters, 136 servers, 1,000 warm reads/s | No poll traffic. 1,735 µs of server CPU for each read, almost all of it the 1.39 cores that the mesh uses while idle |

## Wrong guesses

- The first version took the zero entry of an empty archive for a live file in epoch 0. An existing test caught it.
- Without the path in readers' requests, an auditor's request with one stood out. The auditor now names it only after a failed plain read.
- A client on a lost history cannot follow a recovery by a freshness certificate alone, so it gets the commits too.

A model wrote the code and the tests.

## Repeated searches

`TestReadsWithoutACertificateSendNoMoreThanInAHealthyMesh` failed on a loaded machine, with 325 requests against a limit of 323. A delay of 40 ms for each request reproduced that:
after 10 s a second search of 8 servers ran beside the renewals, which already ask a random server every 2 s. A failed renewal now postpones the next search. The test is unchanged.
