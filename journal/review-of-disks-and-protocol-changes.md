# A review of several disks, and of the protocol changes since e4dcea33

The reviewer is a model that wrote none of the reviewed code, so every verdict here is model-labelled.

## One disk at two paths lost files

Every disk of a server has the same marker. With one device at two mount points, both directories came online. The mover copied each object onto itself,
and then deleted the "other" copy. A sole server lost 105 of 200 confirmed files within 8 s of its start. `disk add LINK --force` also accepted such a path.

| Option | Verdict |
|---|---|
| The marker names the disk's own path | Two disks that exchange their mount points would both go offline. Not built |
| A random ID for each disk | It would also cover one export that is mounted twice with two device numbers. It changes the marker's format. Not built |
| **Compare the markers' inodes when a disk is attached** | Built. It precedes the deletion of old temporary files, which would otherwise be those of running uploads |
| **Compare inodes before a commit deletes another copy** | Built too, since a mount can come between two probes |

`TestOneDiskAtTwoPathsLosesNoObject` fails without either check. Its first form passed the loss: the alias was empty, so the commit skipped its prefixes.
Two mounts with different device numbers, as with FUSE, are not recognized.

## What held on real processes

The disks were tmpfs mounts, so no unsynced write was lost. One archive was a sole server that e4dcea33 had created, and one had five servers from 29ef398.
Each grew from 1,500 to 3,100 files, with a `publish` beside most faults and a reader throughout. No read was wrong, no file was lost and no server was excluded.

| Archive | Faults |
|---|---|
| Those two | 6 kills during drains, and 5 after their cancellation; two disks exchange mount points; an old image; a full disk; a read-only disk and its drain; a lazy unmount, `disk remove` and `disk add` |
| Five servers | An adopted tree beside a disk that goes and returns, and is then overwritten; the disks of two servers exchanged; a drain of 99 rotten files |
| Three servers | A kill, an unmount and a drain, each 40 MB into an upload of 300 MB |

A wrong guess: 1,663 files seemed lost after the old image. That image was on a large volume, so the mover had put them there before the script unmounted it.
The swap was refused only because the test's data directories differ. The marker has since gained the server's key (`TestDiskOfAServerWithTheSameDataDirectoryIsRefused`).

With an admin threshold of 2, a recovery started in both orders of signatures, with offline admin and operator keys. The merge after it read from a further disk,
refused two undecided paths, and then followed `--overwrite / --keep`.

On a replaced file, samtools 1.16, fsspec, pyarrow, DuckDB through fsspec, aria2 and curl's closed ranges read right bytes at once. rclone's ranges got 412, and worked after the 10 minutes.
DuckDB's `httpfs` was not available.

## Verdicts

Unless a row says otherwise, they come from reading the change. No model or soak was rerun.

| Change | Verdict |
|---|---|
| `TestSoleSignerStopsDenyingTheEpochOfItsLock` | **Weaker, and restored.** It passed when a later round extended the deadline, which its old form caught, and with a deadline 1 s later. Both mutations now fail |
| The other changed tests of freshness, recovery, merge, inventory and the outage schedule | As strict. The cases that moved from 1 to 4 voters have counterparts for sole signers |
| Timeouts, the fixed wait for locks, and their broadcast | Safe: the rules for a prepare and a commit are unchanged |
| Restart's queries before Ready | Safe: no vote precedes the end of Restart, which still waits for Ready, and its answers could always be late |
| Work budget | Safe: a set's total does not depend on its order, and an exhausted budget counts as a conflict, never as an exclusion |
| Order of a recovery's signatures; undecided paths of a merge | Stronger |
| A quorum in each freshness certificate | Safer, and less available: 5 or 6 voters answer misses through one outage, where they did through 2 or 3 |
| Nonces with up to 3 voters | Safe, at the cost below |
| 412 without a time bound | It affects only wget, curl's open ranges, and an rclone range that ends beyond the file |

## The cost of nonces

6 servers on loopback, and 20,000 reads of 10 KB files at 2,000 a second: `mirrormesh-testnet load --clients 64 --reads-per-client 4`, so 500 new clients a second.
Three alternating runs on 32 cores with a load average of 58 to 147, so the latencies are unreliable. No read failed.

| Voters | Program | Servers' CPU for each read, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 1 | e4dcea33 | 800, 1,144, 1,064 | 90, 1.5, 4.7 | 518, 66, 110 |
| 1 | 4bb65368 | 900, 1,131, 1,155 | 4.9, 1.8, 5.6 | 61, 211, 193 |
| 3 | e4dcea33 | 1,200, 1,169, 1,308 | 2.6, 1.5, 8.3 | 151, 31, 246 |
| 3 | 4bb65368 | 1,592, 1,468, 1,585 | 6.3, 7.1, 242 | 176, 179, 5,575 |

In the run with 5,575 ms, the generator's own delay had a p99 of 3,227 ms. A second series was given up at a load average of 554. Its one pair with 3 voters had a p99 of
1,036 ms before and 6,077 ms after, again mostly in the generator. The likely cause of the CPU cost is that each batch asks all three voters; it was not profiled.
