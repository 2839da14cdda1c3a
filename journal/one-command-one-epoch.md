# One command, one epoch

## Problem

While 12,000 Parquet parts replaced 10, DuckDB returned rows of both versions, and after SIGTERM the mix stayed. The client certified additions first and
updates last, which only chose the mix. It also kept 1.1 KiB for each file.

All times are from a 32-core machine that other work kept at a load average of 30 to 200, one run each. The testers were models.

## Options

| Option | Verdict |
|---|---|
| Larger change sets | A million operations are 150 MB for each voter in one round, and receipts expire during an upload of days. Not built |
| Entries with a future activation epoch | Changes every proof and both verifiers, and an abandoned command stays in the manifest for good. Not built |
| A certified count of references for each object | Random keys: a batch of 20,000 would rewrite about 30 MB of pages. The count is local instead. Not built |
| **Rows in the table, and a commit that derives the entries** | Built |

## The commit: three versions

| Version | Result |
|---|---|
| Rows in CBOR. One pass to judge, one to apply (1c912c2c) | A million additions: build 20 s, check 22 s, store 23 s |
| Fixed binary rows, chunks in parallel, no comparison of the tables after a known commit | 200,000 additions: 0.9, 1.0 and 1.4 s. Replacements: 3.1, 3.1 and 3.6 s |
| The same with one pass for both, and read-ahead (4049cb11) | 0.5, 0.7 and 1.6 s. Replacements: 1.4, 2.1 and 3.6 s |
| **No pass to judge** | On four real servers a million additions delayed another save by 20 s, and a million replacements by 38 s |

The third version passed every test, and failed its first real run with a million files: no epoch for over two minutes, and the client gave up. The wrong guess was that a
change is checked once for each proposal. It is also checked at each submission, forwarding, retry and watchdog timeout, and each of those read the whole stage.
A tester found the same cause from outside: one unchanged `publish` a second starved a commit of 100,000 files, since each check outlasted the gap between fences.

A cache of verdicts would have been invalid with each epoch. Instead the rule changed. The digest is an XOR that batches maintain, which is enough because one key writes a stage.
Priors were valid when staged, so only paths changed since are read. Conflicts of a file with a directory depend on the order of batches, so a batch records the paths where one
is possible. A random test compares the verdict with that on one publication of the same operations, and fails if any of three parts is removed. The same starvation script then passed at gaps of 2, 1 and 0.5 s.

The aim was a delay of 30 s. Replacements missed it on the loaded machine, and no idle run was made. Storing is the largest step, and its rebuild of the object index grows with the
whole manifest. The next steps would be to build that index beside the event loop, or to fix the activation epoch beforehand.

## What else testing found

- Two commands with one key and different sources overwrote each other's rows until both timed out. Batches now carry an owner, and the later one wins. Its tie-break is the clock
  and not a random number, so that a command that is repeated at once beats the late batch of its killed predecessor.
- A staged copy kept purged bytes on every holder, and a commit that was signed earlier published them again. A purge now removes those operations, at the cost of reading every stage in that epoch.
- Servers refused objects outside their manifest to all but publishers, so repair could not read a staged one.
- A stage that was named after the first path was orphaned by a new first file. One name for each directory would make parallel uploads of disjoint parts take over each other.
  The client now looks for a stage that has most of its first paths.
- Holders delete only what the ledger knows, and a rebuilt index forgets a discarded object. Its record is therefore outside the index.

## The client

The plan is a merge of three sorted streams: the source, the directory and the stage. It keeps counts, at most one publication of files, and a Bloom filter that it folds to size.
The source's list moves to a temporary Pebble database above 16,384 files, which also sorts a huge directory and holds a bag's checksums. The search for private keys already read every file,
so it now computes the hashes too, and a further pass reads no content.

Peak memory was 315 MiB for 100,000 files and 426 MiB for a million, and 158 MiB for 100,000 unchanged ones. The 16 batches in flight are the likely bulk of it; that was not profiled.

## Known limits

- A server's staged epoch of an object is the highest that it has seen, so after the later of two operations with the same bytes is removed, it differs from that of a server that rebuilds. An auditor could then ask early.
- A server that loses its whole ledger while a stage is discarded keeps those bytes.
- `retire`, `--json` and `--certificate` still list every file in memory.
