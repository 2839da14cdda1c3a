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
