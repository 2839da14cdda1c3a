# The node's wiring, the test harnesses and the structure of the code

A model did this work and its testing. The aim was code that is simpler to take over, with no change of behavior.

## Figures

`go run -C tools ./structure "$PWD"` counts product code from syntax trees.

| | 29ef398 | 844451d4 |
|---|---|---|
| Lines | 87,777 | 123,061 |
| Types with 50 methods or more | 13 | 11 |
| Most methods of one type | 171, `holdings.Service` | 89, `epoch.Machine` |
| Methods of `client.Client`; `gateway.Gateway` | 147; 80 | 50; 1 |
| Methods of `catchup.Service`; `objectstore.Store` | 123; 90 | 65; 76 |
| Methods of `holdings.Service` | 171 | 5 |
| Duration constants | 292 | 393 |
| `if` conditions of 4 terms or more | 145 | 193 |
| Branches per 100 lines of functions | 25.7 | 25.3 |
| Words in the README | 2,760 | 905 |

The largest types were split, but the product grew by 40%, and its timers and long conditions grew almost in proportion.
The script counts declared methods, so it flatters types that embed others: `holdings.Service` embeds 18, and still exposes their methods.
The changes below removed 12 lines of product code. Earlier changes made the rest of the table.

## The node's wiring (7e0cc6ef)

Fifteen callbacks named a service that did not exist when they were made. Each was safe only while no constructor called it.

| Cause | Count | Change |
|---|---|---|
| The order was wrong | 8 | The catalog, the bandwidth limiter, the voter, the gateway and the uploads are built before their users |
| Gossip and the downloader notify the auditor, which needs both | 2 | `auditor.Inbox` is built first. It took four methods from `auditor.Service` |
| A real cycle | 5 | Three fields, which are set before `Run` |

Building the catalog early made a fourth such field, `catalog.Ledger.Directory`. All four are assigned in one block at the end of `buildServices`.
Parameters of `Run` would let the compiler check them, but would change every test that starts a transport or a catch-up. That was not tried.

The voter had four callbacks into `audit.Snapshot`, three by index and one by key. It now has one, which returns its own `AuditStatus`.
The other readers keep the snapshot. The API, the dashboard, the locator, the event viewer and repair each iterate over all servers
and need one consistent view, so an interface would repeat most of the snapshot.

## Test harnesses

| | Before | Now |
|---|---|---|
| Copies of `requireNoError`, `requireError`, `requireEqual` and `waitUntil` that were replaced | 27 | `internal/testing/require`; about 480 fewer lines (200fe335, 132dde2a) |
| Functions named `waitUntil` | 12 | 9: the shared one, the test network's, and seven with another clock, failure report or result |
| Open-loop runners | `load.Replay`, and the checker's recorder | The same. `load`, `benchmark`, `scale`, `wide-area` and `demo` all use the first |
| Percentile functions of those commands | 3 | 2: `load.SelectPercentile`, and the histogram that the soak merges across processes |
| Network emulators | 2 | 2 |

The plan was one scenario runner. The commands turned out to share their runner already. What differs is their workloads and reports,
on which published figures and the soak's limits depend, so those stay. One emulator needs no root, and the other has the kernel's TCP, so neither replaces the other.
The checker imports none of the shared functions.

## Duplicated and unused code

With imports and declarations removed, a search for repeated runs of five lines found one identical pair in product code, of five lines.
`deadcode` found two functions that only tests call. It treats exported methods as reachable by reflection, so a pass over `go/types` followed.
That found two unused methods and five unused aliases (14610ff5). The size of the product is in its mechanisms, not in copies.

Identifiers with `misconduct`, `sweep`, `settled`, `silence`, `examine` and `adopt` for a lock were renamed (3e776e3d). JSON values, flags and file names stay,
as do `settle` in the harnesses and `conduct` in the checker.

## The edit-test loop

Single runs of `go test -short`, on 32 cores that other jobs kept at a load of 15 to 120:

| | Before | After | Change |
|---|---|---|---|
| `consensus/catchup` | 41 s | 14 s | A stalled peer cost 40 s of real time; `synctest` |
| `server/catalog` | 11 s | 3 s | `synctest` |
| `storage/holdings` | 58 s | 32 to 42 s | Six tests in `synctest` |
| `client` | 82 s | 58 s | Two long tests run in parallel. They need sockets |
| A **cached** `server/node` | 27 s | 6 s | See below |
| A cached `make test-fast` | 38 to 63 s | 10, 10 and 13 s | The earlier runs repeated failing packages and had more load, so this overstates the gain |

Go validates a cached result by replaying every file operation of the test. One poll in the node's fault tests scrubbed the whole store every 20 ms
while the server was still starting, which made 8 million operations. It now waits until the server is ready. `holdings` has 1.7 million, and takes 10 s.

`TestOnlyAnEmptyOrOwnDirectoryBecomesADisk` failed once in 200 runs. Its data directory had no `volume.json`, and so looked like a disk until the first save of
`holdings.state`. A server writes that marker first. The test now waits for the save, and passed 1,000 runs.

## The fixture of format 4

`test/compatibility/testdata/version-6` is the first fixture with a [generator](../docs/development/testing.md#stored-data). Three things were not expected:

- A recovery drops the earlier change sets. The fixture also has the ledger of a server that was removed before it, and the test replays that.
- `disk.json` names the absolute data directory, so the test replaces that path in its copy.
- A running server discards an old stage and old events. The test reads both without one. A trial with the server's clock three years ahead passed.

Voters aggregate only from 100 on, so the aggregate certificate is a frozen test vector, and no stored ledger has one. The fixture has no abandoned ledger and no search cache.
