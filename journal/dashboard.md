# Dashboard

**Problem.** Every server shows the mesh to anyone, with 1,300 servers and directories of 100,000 files, and other parties
choose most of the text on it.

**Choice.** Templates rendered on the server, with no script, and a content security policy that allows none. A listing
shows 200 names and continues after the last one, so a page costs the same anywhere in a directory. The list of all
mirrors shows 12 servers of each operator. No other design was built.

`go test ./internal/dashboard -run '^$' -bench Pages -count 3`, on 32 cores of an AMD EPYC with a load average near 600
from other work. 100 operators, 1,300 servers, 100,000 files in one directory, a ledger in memory. The status report is
a fixture, so the time to build it is not included.

| Page | Time, best to worst | Size |
|---|---|---|
| Overview | 0.5 to 0.6 ms | 6 KB |
| All mirrors | 44 to 51 ms | 476 KB |
| First page of the directory | 5.9 to 6.7 ms | 48 KB |
| Last page of the directory | 5.9 to 6.8 ms | 48 KB |
| One file with its holders | 0.4 to 0.5 ms | 6 KB |

**What was wrong at first.** At a width of 360 pixels, screenshots showed the state and the reason of each mirror outside the
screen, and a hash widened the page of exclusions. Rows now stack, and the browser test fails on any horizontal overflow.
The limit of 12 rows could hide the one failing server of a large operator, so such servers now come first. The overview
told readers to compare the archive ID on the page, which proves nothing about the file that they download.

**The test can fail.** With an image from another origin added to the layout, the browser test reports both the request
and the policy violation. `-screenshots DIRECTORY` writes each page at both widths.

## Health and progress

"No repair is in progress" came from the copies that attestations report, and a short copy ends before any attestation. Progress now comes from
the holder counts: at risk, claimed by enough servers, audited. Each server measures them every 15 s while they change, to remember the peak and the end.
With 4 of 14 servers killed and intervals divided by 3, it ran from 151 files at risk to "Finished" in 18 s.

A starting server left its files at risk out of the count. It now counts them, and calls the health unknown.

Two faults showed only in pictures of that run. "14 of 14 voters available" stood beside 4 dead servers, which fail audits before they count as
offline. A cheat fails audits and still votes, so the margin stays and the card names them. And a generous definition of "new" contradicted the overview.

## Name search

`BenchmarkLargeManifest`, 2 million entries, an absent name, on a heavily loaded machine:

| Option | First search | Later ones | Memory |
|---|---|---|---|
| Scan the manifest | 4.1 to 4.5 s | The same | None |
| A trigram Bloom filter of 2 KiB for each subtree of about 220 entries | 4.7 s | 27 ms | 18 MB |
| **The same with 1 KiB** | 6.9 s | 35 ms | 9 MB |

Four fifths of a scan is reading and hashing pages, so faster matching gains little. Filters are keyed by the subtree's hash and built by searches, so they
need no invalidation, no disk format and no memory on a server that nobody searches. A word of one or two bytes, or one whose trigrams are
everywhere, still scans. A time limit and a CPU budget bound that.

Recent changes bisect the epochs with bounded scans, which takes 1.6 ms at that size.
