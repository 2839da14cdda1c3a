# Loading the archive on 600 servers

A model did this work.

## The question

Can eight publishers load 2 million files into 600 servers with 150 voters in 15 minutes, beside 20,000 small reads a second, and where does the servers' CPU time go?
One host cannot answer it: the mesh needs 300 cores, and [the cost of a file grows with the servers](small-files-on-many-servers.md) for reasons that 96 servers did not separate.
The smallest cluster that answers it has 150 machines with 2 vCPUs and four servers each, and 8 clients with 4 vCPUs. The first run loads fewer files, and takes profiles.

The sites have round trips of 90, 160 and 200 ms and no link limits. Traffic passes through user-space tunnels on the servers' cores, and processors differ by up to a factor of 2.
Each server keeps its data on ext4. The readers are 32 long-lived clients, which read 30,000 files that were published first, and save one small file a second.

## First run: commit 431d09f3, 800,000 files

No command failed, no read failed and no answer was wrong. Eight times 100,000 files took 350 s, including a power loss of every server at second 280.

| | Measured | Required |
|---|---|---|
| Files a second | 2,290 | 2,222 |
| Servers' CPU time for each file, less that of the reads | 60 ms | 30 |
| A small save: without publishers; while batches are staged; during commits | p50 5.3; 11; 23 s. p99 6.6; 18; 31 s | p99 15 s |
| One commit of 100,000 files | 19 s for the first, which was alone | 20 s |
| Marked answers | 16,177 of 4.8 million | 480 |
| Honest servers unverified; files at risk, before the power loss | 0; 0 | 0; 0 |
| The same, in the 40 s after it | All, at first; all 830,240 | |
| Repairs of copies that uploads had missed | 3,303 | |

| Phase, seconds | User, kernel, stolen, idle % | Where the time went |
|---|---|---|
| Uploads, 0 to 60 | 25, 26, 8, 37 | Every file was uploaded by then, at 13,000 a second, far ahead of its certificate |
| Staging, to 170 | 31, 17, 8, 42 | A voter: 35% checking proposals, 15% compaction, 11% storing epochs. Other servers fell behind, and imported the manifest 3,106 times |
| Commits, to 350 | 56, 20, 5, 17 | Storing the epoch was 55% of a voter: random reads for the index by hash, and reading the stage's pages again |

So the ledger is nearly all of the cost, and the commits would decide a load of 2 million files. A voter stored an epoch inside its only loop, and sent no vote meanwhile.
A machine used 2.9 GB of disk for 830,000 files, which extrapolates to 7 of its 7.8 GB.

## The question for the second run

Do the cheaper ledger, the voter that stores beside its loop, and bounded uploads meet the table with all 2 million files, through a power loss? Does every file read back?

## Second run: commit cb77080b, 2 million files

New machines and new seeds. It adds [the cheaper ledger](ledger-of-a-bulk-load.md), [the voter that stores beside its loop](bugs/large-epoch-marks-answers.md), and [the changes to uploads](slow-holders-among-many.md).
Every server lost power at second 202, and started again 4 s later. The eight commands continued by themselves. Bold figures miss their target.

| | Measured | Required | Limit |
|---|---|---|---|
| The load, including the power loss | 393 s, with no failed command | 900 s | 90 s |
| Servers' CPU time for each file, less 17 cores for the reads | 20.0 ms; 23.4 with the reads | 30 | 13 |
| A small save, outside the 40 s around the power loss | p50 9.3 s. p99 14.6 s before the first commit, and 18.4 s during the commits | p99 15 s, apart from one commit | 5.2 s without publishers |
| From a stage's last batch to the end of its command | **22 to 49 s.** Successive commands ended 5 to 18 s apart | 20 s | About 3 s of CPU time |
| Marked answers | 0 of 7.2 million under load. 245,000 in the 15 s after the restart | 1 in 10,000 | |
| Honest servers unverified | 0 under load. After the restart all, until their audits: 102 at second 24, and none at 34 | 0 | |
| Files reported at risk; repairs | 0; 1 | 0 | |
| Cores 0 to 10 s after SIGKILL of eight running publishers; 10 to 20 s after | 109; 32, of which the voters 3 | Only the remaining copies | 7 when idle |
| The p99 of reads under load | 200 ms, with no failure | | |
| The same, 5 to 15 s after the restart | **7,163 ms** | 1,000 | |
| Disk of a machine with four servers; memory of a server, at most | 5.8 GB; 1.2 GB | | |

`get -r` on the eight clients then read all 2 million files back in 16 to 31 s, and verified them against the manifest. Repeating the eight commands certified no file, so the manifest has the generated bytes' hashes.
The recorder did not run. The 30,600 reads that failed all began within 10 s of the power loss.

| Phase, seconds | Half of the publishers | 90% and the last | User, kernel, stolen, idle % | Why the last was last |
|---|---|---|---|---|
| Uploading and staging | 318 | 367 | 24, 22, 5, 47 | Waiting for epochs: one of about 20,000 files every 3.5 s. The publishers in `asia` got a third as many batches at first, which was not traced |
| Committing | 367 | 392 | 40, 22, 4, 33 | Waiting for the other commits, and behind the others' batches |

So the machines now mostly wait for each other. The first commit took 33 s with no other ahead of it. A later change lets a commit go before waiting batches, and has not run at this size.
Neither have the later fixes of [parked reads](parked-reads.md). Each figure is from one run.
