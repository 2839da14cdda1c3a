# Reading a source once, and not at all if it is unchanged

Testers and reviewers here are models. Every figure is from a shared 32-core machine, with its load average, and none from a quiet one.

**Problem.** `publish` of an unchanged 4 GiB file took 13 s. It searched the file for keys, hashed it, read it again at its end, and made two holders hash it.

## The scan

One read now feeds SHA-256, BLAKE3, listed checksums and the key search on separate cores, and the hash cache replaces it. Holders verify samples of a file above 4 MiB.

| 2 GiB on tmpfs, load 70, one run | Before | After |
|---|---|---|
| Dry run of a new file | 4.45 s, 4.5 CPU-s | 2.34 s, 6.8 CPU-s |
| Unchanged: the old client against sampling holders, then the new client | 5.47 s | 0.04 s, which was wrong on tmpfs: see below |

SHA-256 on one core is the limit. The parallel pass costs more CPU, for its copies and wake-ups.
`benchmarks/publish-source.sh` gives 0.05 s for an unchanged 4 GiB on ext4 and 0.42 s on tmpfs (load 65 to 170, one run each).

Rejected for the existence check: attestations, which [lag behind a loss](bugs/publish-unchanged-for-lost-file.md), and a proof for each file, which is a request for each.
The price of samples is that `publish` no longer repairs one damaged block that no holder has noticed. `--restore` does.

## Writes that change no time

The last read [existed for writes through a mapping](bugs/memory-mapped-rewrite-is-missed.md). With a cache, such a write would also make later commands say "unchanged".

| Option | Result |
|---|---|
| Trust the times, as git does | Brings that wrong answer back |
| Flush each file first | Writes the user's files, and does nothing on tmpfs |
| Ask whether a program can write to the file, by taking a lease | Chosen. Where Linux does not tell, the file must be 10 minutes old |

**Wrong guess:** that this was enough on tmpfs, and that its remaining case could be documented. A tester changed a file with a mapping that it read first and then closed,
and `publish` and `get` trusted the cache. An entry for a file in memory is now no proof. BLAKE3 on all cores confirms it, which spares only SHA-256 and the search.

## gzip

The search of `.csv.gz` is inflate. 276 MiB, which expand to 685 MiB, two runs each:

| Decoder | CPU-s | Keys in 30,000 truncated or bit-flipped files, against the old search |
|---|---|---|
| The standard library | 9.3, 9.6 | The same code |
| klauspost/compress (639680c2) | 8.3, 8.1 | Not compared |
| The same behind a `bufio.Reader`, for its faster loop (cd9db123) | 6.3, 6.6 at load 1,100 | 29 missed, none gained |
| The same with zeros after the end | | 26 missed |

The guess that it only reads ahead at a truncation was wrong, and the cause was not found. The search must not get weaker, so the standard decoder stays, and gzip costs what it did. The cache spares every repetition.

## Memory

The live heap was that of the 80,000 files in 16 batches, 128 MB, and the collector doubled it: 333 MiB for 250,000 files. A heap target of 180 MiB and half the spool's cache remove the excess; they were not measured apart.
A smaller window was rejected, since it would leave epochs half empty. `--json` and `--certificate` now pass through temporary files.

2 million sparse files with 5,003 distinct contents, one server, load up to 1,300: 242 MiB with both options, which wrote 533 MB and 732 MB. A resumed `--replace --delete` took 275 MiB.
The first attempt ended with exit code 5 at that load, after the default 45 s without a certificate. `certificate verify` of the result takes 2.2 GiB.
