# The final check of the promises

A model that wrote none of the product listed the promises of the brief, the README, the threat model and the manual, recorded clients under faults, and judged the records.
It found one wrong answer, and wrote its fix. **The last run, at ed2119cc, violated no rule.** Only that run had the fix and every scenario.

## Method

Six meshes of real processes ran at once under the default policy, on 6 cores of a shared machine, in 387 s. No duration here is a benchmark.
The harness is Python, and is not in this repository. Its checker runs no code of the product: it derives every expected byte from the data set, the version and the path.

In each mesh, writers add data sets, retire others, and update one with `--replace --delete`. A quarter of those updates get SIGKILL or SIGTERM.
Readers use HTTP, S3 listings, `get`, `get -r` and `ls`: by path, epoch and SHA-256, whole and in ranges, with old and new caches. Four meshes also have gateways and mounts.
Partitions drop packets between network namespaces, except in `distant`, where they refuse connections. Faults and files are drawn anew in each run.

| Scenario | Servers | Faults |
|---|---|---|
| `mount` | 10 | Three mounts (by epoch, by tag through a site cache, and of the newest) share files that are replaced. Six kinds of cheat, three at a time, for 18 s the only reachable mirrors. Kills, pauses and partitions with and without a quorum, all servers killed, empty disks, the site cache paused and killed, a mount killed, a retirement under a mount |
| `upload` | 11 | Two uploads of 506 files and about 144 MiB, at receive caps of 4 MB/s. In each, the publisher is killed, and the servers with the most bytes in transit are killed, paused, wiped, filled, cut off, or lose a further disk. One server cheats. A holder of the largest file is wiped at the confirmation |
| `atomic` | 4 | Four staged versions of 21,450 files. The publisher gets 7 SIGKILLs and a SIGTERM, and its source changes before a resumption. Servers are killed under it, and all of them just after a stage is complete. The epochs of the changes are found by bisection and listed |
| `recovery` | 7 | Three clocks are wrong by 5 hours. Two voters return with an old or empty disk and no anchor. Five are restored while cut off from the others. Five are restored again and sign a recovery; the other two return, accept and merge 17 later saves. Two are then restored to the old generation. Mounts of a kept and a lost epoch run throughout |
| `distant` | 34, of 13 operators | Emulated round trips. Near servers are killed, three distant ones send wrong bytes, and then three voters omit a file, split proposals or sign two roots. Kills, pauses and partitions beside 2,600 library reads and publishes of 1,170 files |
| `audit` | 16 | One server sends wrong bytes, and one drops 1% of its files. Of one file's holders, two are killed and two cut off |

## Results at ed2119cc

There were 608 confirmed writes, and 10,173 reads through mounts. An answer can count under several rules.

| Promise | Judged | Result |
|---|---|---|
| P5: delivered bytes, before an error too, are those of the requested range | 49,523 | Kept |
| A listing, a tree, a mount, or a read by epoch or hash shows one version; a command is all or nothing | 30,684 | Kept |
| An unmarked answer reflects every command that has returned. A retirement reaches a mount in 15 s | 51,987 | Kept |
| "Not found", by path or hash, is true | 5,732 | Kept |
| "Retired" is true, and a retired file or directory is never absent | 5,326 | Kept |
| A mount fails only with EIO or SIGBUS, never with zeros or a false ENOENT | 269 failures | Kept |
| P2: one root for each epoch | 4,318 | Kept |
| P2: no save without a quorum, or by restored voters alone | 15 writes | Kept |
| P3: every confirmed version is readable at the end, after the merge too | 5,621 | Kept |
| A confirmed upload is on four operators' disks, counting one that was wiped meanwhile; three beside a cheat with false receipts | 1,012 files | Kept |
| It ends with seven right copies | 1,012 files | Kept: 7 to 11, 74 s after the last fault |
| No wrong object has a final name, by `b3sum` | 39 servers | Kept |
| P1: no honest or offline server is excluded | 3,795 views | Kept |
| P1: an exclusion spreads in 60 s, with evidence that verifies | 2 cheats | Kept: under 1 s. Offline servers were unverified after 31 s |
| P4: repair starts in 2 minutes | 109 files with 1 to 3 copies | Kept: all had 4, 17 s after their holders became unverified |
| P6: sampling catches a loss of 1% | 1 cheat | Kept: excluded after 7 s |

The checker permits four things around a recovery. The first three are documented, and the last is a known issue.

- Until the merge ends, lost saves are absent or old.
- A skipped epoch answers 410.
- A running merge can show part of an overwritten directory.
- A file that the lost history both added and retired is 404 afterwards, not 410.

## Each rule can fail

All 99 controls of that run were detected. Of those, 93 add one false event to a real record, such as zeros, a short read, a mixed listing, a second root or one copy too few. They cover every rule.
Six are real answers: 1,166 wrong plain reads from the cheats of four meshes, a partial listing during `publish --incremental`, and 60 absences before the merge, judged without their permission.
The recovery scenario also fails at 9bc520de, which has the bug below.

An instrumented build of 9bc520de showed that the scenarios reach the newest code: split pieces, the congested window, striped pushes, the broadcast of large publications, and repair that waits for offline holders.

## Every run

| Commit | Scenarios | Result |
|---|---|---|
| 6f329790 | Five | No bug. `atomic` was too small to be staged, so it failed its own control; its paths were made longer. The checker took a read of 0 bytes at the end of a retired file for a served one; that rule now needs a byte |
| 9d099757 | `atomic`, `distant`, `recovery` | No violation. Coverage showed that no piece had been split, so concurrent library reads were added |
| 9bc520de | All | **[A merge mixed two versions of a kept directory](bugs/merge-mixes-a-kept-directory.md).** Two earlier runs had missed it by the order of their versions |
| 9bc520de | `recovery`, with that schedule made certain; `distant`, grown to 34 servers | The same bug, and no other |
| ed2119cc | All | No violation |

## Open

- **A resumed upload under these faults is slow.** By the cap, a holder needs at most 38 s. Six took 68, 100, 112, 140, 144 and over 150 s. The last was killed by the harness, and its repetition took 15 s.
  The cause is not traced. In one, the holders received the largest file in successive groups, while repair shared their caps. The progress line stayed at `stored 0/506 files, 0 B/s` until the whole batch was stored. Only that line [has a test](review-of-the-last-changes.md#new-known-issues).
- The same faults leave surplus copies: three quarters of the files had more than seven.
- A merge still adds a lost file to a republished directory that no `--keep` names.

## Not covered

- Errors under faults are counted and not judged, except in the final reads and the last saves. Latency is not judged. [The soak](../docs/development/checking.md#the-soak) covers availability.
- Power loss: a kill keeps unsynced writes. Separate machines, HTTPS, more than 34 servers, and a million files in one command.
- Snapshots of whole machines with their anchors, recoveries by operators' keys, archives of up to three voters, changes of members, and Sybil servers.
- Wrong clocks on clients, and a site cache that lies. Mounts without root.
- Two writers of one directory at once; purges, reverts and imports; Python, ZIP and redirects; partial holders in `status`; formats 1 to 3.

## The scripts of earlier bugs

A model ran all 153 once, on the product code of ed2119cc, at low priority beside a soak. 142 pass. The same nine as before fail their set-up, and [adapted copies](known-issues.md) stand for them.

- `backup-behind-archive-file` shows, since it follows the procedure of format 3.
- `paused-server-stalls-publish` showed for the first time: 22.6 and 26.0 s, against its limit of 25, while five other scripts ran. Three repetitions beside only the soak passed.
  Their 75 publishes took 0.6 to 11.8 s, but for one of 20.4. Load is the probable cause, and was not proved; the slow ones were not traced.
