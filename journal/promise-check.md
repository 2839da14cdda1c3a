# The independent promise check

The problem: the tests of each package are written by its author, and none runs more than 256 servers, above which the
product signs fewer early attestations, waits longer for repairers and runs its control work at idle priority. This check
judges only what clients sent and received ([method](../docs/checking.md)). Its author wrote no product code.

## The run

Commit 983c9b8, default policy, new seeds. 272 servers of 68 operators on 17 virtual machines of 5 cores, in three sites
with round trips of 40, 90 and 120 ms. Three further machines read 20,000 files a second. The soak is still running; this
page has its first 20 minutes.

## Violations

| Found | Promise | What happened | Cause | Fix |
|---|---|---|---|---|
| Earlier check | No older epoch | A restored server answered with its old epoch | The API answered before catch-up | a849845, ea458dd |
| Earlier check | P3 | A replaced path was reported as retired | The read kept the old version's ID | ea458dd |
| Earlier check | No read after retire | A resumed server served retired bytes | It waited for gossip | 1cbdd46, 890dc6f |
| Earlier check | Read after publish | 404 for a saved file | The server answered during an import | c39ee5f, f96932e |
| This run | I4, reads | In a partition, single clients that reached every server timed out on every read | A client admits 64 small reads at a time, which is 533 a second at 120 ms | Open |
| This run | P4 | In a partition, files with 1 or 2 reachable holders got no new copy for over 120 s | Shards with no reachable holder come first and fill every worker with dial timeouts | Open |

## Fault tests that changed after 0695e48

| Change | As strict as before? |
|---|---|
| The false-receipt cheat deletes an upload after the spot check (b12dab6) | Stricter in what it asserts. The old cheat failed the spot check, so no certified change ever named its receipt. The test now also requires the cause and the recovery. It publishes until each cheat is named, so it does not show that one false receipt suffices, and the threat model says that it may not. Lost: no multi-process cheat fails the spot check now, and the unit test replaces the client's read |
| The accusation test publishes 20 more files (b12dab6) | Yes. They make the claim of `claim-all-shards` false for certain, and must survive too. The group `bytes` still runs that cheat without them. The test also gained three assertions on the accusers |
| `restartServer` waits 13 s between kill and start (7eb1c8e) | Yes. The wait replaces one that hid a real defect, which that commit fixes and tests in the tracker |
| The pacer's test follows CPU pressure (82b6404) | Not comparable: the signal that it tested was removed |
| The object store's crash test (2a56871), the minority of false verdicts (b2b8d06), the mesh harness (ec06740) | Stricter: each only adds assertions about honest servers or errors, and the liars must now be unverified |
