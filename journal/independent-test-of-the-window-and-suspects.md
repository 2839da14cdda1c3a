# An independent test of the window, suspects and split pieces

A model that wrote none of this code did the review, the tests and the two fixes. It covers the [admission window](admission-window.md), [suspects](suspects.md) and [split pieces](distant-holders.md),
from b01715cf to 8dedeaa9. All runs were on one shared, busy host of 32 vCPUs. No read returned wrong bytes.

## Bugs

| Bug | State |
|---|---|
| Each part of a split piece was counted by itself. With the first part refused, `report` had 1.67 times the piece's bytes, and with the later ones 0.33 times. The downloads were right | Fixed (998c13ff): the first part is counted for all. A claim for each part cannot be exact, since the next request asks for refused and served parts together |
| A cache that reported all others was the relay of 3,000 of 3,000 small reads. Suspects relay nothing, so no piece refuted it | Fixed (3ef95e89): no cache relays behind three suspects, so a liar gets about three times its share. Asking the third suspect instead would send reads to dead caches after a loss |
| Many small reads leave a large one less of a full link than before | A known issue, [below](#a-large-read-beside-small-ones) |

The second fix costs nothing in `BenchmarkReferenceNetwork`, seeds 0 and 1. The p99 in ms went from 465 and 430 to 466 and 432 with `stalls`, and from 478 and 389 to 479 and 389 with `lose-fastest`.

## Slow links

Five servers, and a client in its own network namespace behind `tbf`, with a buffer of 400 ms at 1 Mbit/s and 100 ms at 50. The two builds ran side by side, each with its own mesh. Times are in s.

| | Mbit/s | b01715cf | 8dedeaa9 |
|---|---|---|---|
| `get` of 3 MiB | 1 | 26.5, 26.6 | 26.5, 26.6 |
| `get -r` of 40 files of 65 KB | 1 | 24.2 | 24.1 |
| The same through a gateway, 8 at once | 1 | 28.5 | 26.8 |
| `get` of 60 MiB | 50 | 10.6 | 10.7 |
| The same, paused for 15 s | 50 | 25.3 | 24.2 |

### A large read beside small ones

One client of the library. A *loop* starts its next read when the last has ended. The first attempt used a gateway, whose memory answered the small reads, and was discarded.

| Large read; small ones | Mbit/s | | b01715cf | 8dedeaa9 |
|---|---|---|---|---|
| 60 MiB; 20 a second of 20 KB | 50 | Large | 11.4, 11.4, 11.4 | 11.4, 11.4, 11.4 |
| | | Small, p99 | 0.62, 0.46, 0.67 | 0.19, **0.91, 0.71** |
| 60 MiB; 64 loops of 65 KB | 50 | Large | 49.8, 42.5, 50.1 | **Above 98, 62.6, 72.6** |
| | | Small, p99 | 3.7, 4.6, 3.0 | 1.2, 1.5, 1.3 |
| 3 MiB; one a second of 20 KB | 1 | Large | 35.4, 35.7, 35.0 | 36.0, 34.7, 34.0 |
| | | Small, p99 | 3.3, 3.0, 4.7 | 3.9, 3.8, 4.8 |
| 3 MiB; 16 loops of 20 KB | 1 | Large | Above 98 in all three | Above 98 in all three |

The link is full with either build. In a model with equal shares for all responses, the window admits about 8 pieces beside the 64 small reads. The large read gets 13% of the bytes there, against 20% with b01715cf.
Two earlier models showed no difference: with equal sizes the small reads wait for their headers together, and the large one then has the link alone.

A window that grows with the number of small reads would restore the share. It was not built: on [starved machines](admission-window.md#separate-machines-disproved-the-premise) a larger window did harm, and only separate machines show that.

## False reports

Eight servers were built to send a given `Mirrormesh-Suspects`. On loopback, `get` read 60 MiB, and a gateway read that file and 400 small ones.

| The field | Result |
|---|---|
| One server names all others; all do; each names itself | The same bytes as with honest servers within 1 MB, and at most 43 connections for the small files against 32 |
| Malformed, or 3 KB, from all; 200 KB from one | The same, with at most 47 connections |

No read failed. By review, a report holds only a hash, so it can name no new address, and its hedge goes to a candidate that a late response would reach too. Reports in a partition and after a restart of all servers were not run.

## Split pieces

The first, second or last part was refused, cut short, wrong, trickled or never answered, over real sockets to test servers. With a second holder every read succeeded within 0.5 s, though its hedge often preceded the fault.
With a sole holder a refused or cut part took at most 1.6 s and 5 requests.

On 20 emulated servers, with 20% cheats and 15% offline (`wide-area run --seed 7301 --rate 0.15 --duration 25s`, MTU 60,000, one run each), no read failed. So small a mesh has hardly a distant read, and so hardly a split.
The warm p99 was 223 ms with b01715cf and 177 with both fixes, and the servers sent 1.053 and 1.047 times the bytes. The median save took 4.8 and 5.0 s, which was not examined.

Two leads come from the code alone:

- A split request returns the error of its first failed part, so wrong bytes in a later part can go unreported.
- At the limit of pending connections, later parts could hold both reserved slots while they wait for the first. That did not happen in 80 reads at the limit.

## Changed tests

| Test or equipment | Verdict |
|---|---|
| `TestKnownIssueHedgeOfAnUnservedRequestIsNotCounted` | Weaker: it had come to assert the bug. Restored |
| `TestKnownIssueFirstSearchBuildsAMirrorsIndex` | Deleted, although the bug stays until the index is first saved. Restored for that case |
| `TestHolderMapListsAssignedServersBeforeTheirFirstAudits` | Weaker: the server with a loss claimed nothing any more. Restored |
| The test of repair's search in a partition | Weaker than its first version: it had lost the unclaimed file and the exact count. Restored |
| `FuzzRequestsCertifyOnlyTheSignedChange` | Weaker: it had lost the handler without a broadcast. Restored |
| The scheduler's tests of the queue, its limits and the shared delay | As strict for the new rules. A congested reader's window is now 4 MiB in each lane, by design. One test went with the weights of distant bytes |
| The slow holders' fixture | Stricter: probes take a round trip, and it has 42 cases instead of 12, with the same limit |
| The backlog's tests of a full link and a last part; upload routes | The same assertions, with inputs for the new rates and jobs |
| `selectPlainMirror` | The same choice unless every honest server has a recent fault |
| The claimed copies in the wide-area report | Right, and only printed. It includes the claims of offline servers, so it does not count readable copies |
| The recorder's listings | Stricter: a retired directory is recorded as empty. The checker has only new names |
| Shared assertions, percentiles and tests in virtual time | The same conditions, ranks and timeouts |
| Retired directories, `revert`, lost counts, disks, site caches and relay jobs | As strict, or stricter. A former "not found" is now "retired" |

The new tests of retired directories, `revert`, a foreign disk, holder counts and three of the stored index fail on their parent commits, with empty stubs for new fields.
`TestFileThatHasTakenThePathOfARetiredDirectoryIsReadable` passes there, as a guard should. Those of lost counts, disk markers, a damaged or foreign index and the Python clients were not confirmed: most need the new types.

## Earlier commits

| Commit | Verdict, by review |
|---|---|
| c17a7ca8, withdrawn samples | Right. An auditor forgets such a sample if its own ledger fails at that lookup |
| c592f97b, slow relay jobs; d4ae734c, tags of a parent | Right |
| c7c8d0c0, `doctor` | Right. Twelve runs at once all passed on an open port |
| 4fadb4ca, late bodies; f363e4f0, shard hints | Right. An honest answer without a table lists no caches, so the limit of 1 KiB leaves it room |
