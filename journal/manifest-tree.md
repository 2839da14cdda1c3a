# The manifest tree

## Problem

The manifest needs ordered listings, proofs of absence and a root that does not depend on the order of updates. At 2 million
entries, 100 scattered changes must cost under 1 MB to fetch: 10 KB each. A publisher chooses the keys, and must not be able
to choose a page size with them.

## Options

Only the last was built. The others were rejected by arithmetic.

| Option | Why not |
|---|---|
| Sparse Merkle tree on the hash of the path | No order, so a directory listing has no proof |
| One tree per directory, as in git | A directory of 100,000 files is one 10 MB object |
| Merkle B-tree | The shape depends on the history, so equal contents can have different roots |
| Content-defined boundaries with probability 1/16 and no bounds | A change lands in a page with probability proportional to its size, so it meets 31 records on average, not 16. Chosen keys make a page of any size |
| **Boundaries with probability 1/8 after 8 records, and caps of 64 records and 24 KiB** | Mean 15 records, and about 19 as met by a change |

The rule reads only the records since the previous boundary, and decides after a record, never before one. An update can therefore
reuse a subtree whenever no page is open below it. Its weak point: in a run of keys chosen to have no boundary, the cap decides,
and one insertion rewrites the rest of the run. Only a publisher can build such a run.

Interior records carry a summary (live files, live bytes, first and last epoch), for about 10 bytes each. It lets a listing skip a
retired directory, lets `diff` and catch-up visit only what changed, gives the header its totals, and makes a local index by
epoch unnecessary.

## Measured

`BenchmarkScale` (command and hardware in [manifest-sync.md](manifest-sync.md)), 2 million entries with 60-byte paths: 96 bytes
per entry, a proof of 7.4 KB in 6 pages, and 515 KB for 100 scattered changes. The estimate for the last was 750 KB; it ignored
that a page stores the common prefix of its paths once. The property tests (3,000 random histories each) found no defect.
