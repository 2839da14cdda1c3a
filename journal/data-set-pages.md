# Data set pages, search and ZIP

A model designed, wrote and tested this. Every time below is from a shared 32-core machine with a load average of 27 to 100, and the variants were not run in pairs.

**Problem.** A search for a title found nothing, a citation led to a bare listing, and a browser could not download a directory.
The name search refused a second request, took no pattern, and needed a ledger, which the stable address lacks.

## Who pays for the descriptions

A mirror holds about 1% of the files, so it must fetch nearly every description and README: 20,000 reads for 10,000 data sets.

| Option | Cost | |
|---|---|---|
| Every mirror indexes at its start | Computed: 12 million reads for 600 mirrors, or 10 minutes of the archive's whole traffic; 106 MB and 5 s of CPU on each | No |
| Fields in the manifest | A format change, and text that a retirement cannot remove | No |
| Mirrors exchange their indexes | A cheat could invent titles | No |
| The stable address redirects pages | Its readers would make every mirror build an index | No |
| Build on first use, and at the stable address's start | A mirror that nobody searches pays nothing | Chosen, and later [stored](#the-stored-index) |

A data set's page needs no index: two reads, and a size from the subtree totals. The sitemap needs paths but no description, so a crawler causes no reads for it.
Each request first applies the changes up to the confirmed epoch, so there is no timer, and a retirement is never late.
Unread descriptions are counted. A search waits for one that was never tried, and not for one that has failed, or one lost README would delay every search.

In an emulated wide-area mesh of 20 servers, the first search of 1,000 data sets took 0.5 to 1.0 s, with 64 reads at once.
On the stable address, the index of 2 million files and 10,000 data sets was complete 7 s after the first request, over loopback; the process then had 640 MB.

## The stored index

**Problem.** The first search or sitemap after each start of a mirror took 6 to 8.5 s, against 300 ms. Only the last option was built.

| Option | Result |
|---|---|
| Build it in memory after each start | 106 MB and 20,000 reads at every start of every mirror, and ten times the memory at 20 million entries |
| Search the manifest without an index | Reading its pages alone takes seconds |
| Redirect to the stable address | An archive need not have one |
| Save the index after a search | The first search of each mirror stays slow, and the file goes stale |
| A key-value store, or an append-only file | Less to write, but retired text stays until a compaction, and a store has goroutines and fails hard on a full disk |
| Two files, rewritten as streams in the background | Chosen. They are only a cache: a search loads them and applies the later changes as before |

`paths` has an epoch. `summaries` has none, since an entry names its content, so it survives a recovery and a rebuild of the other.
The block merger takes an iterator and a callback, so one function updates both the memory and the file.

In one local run at a load average of 13 to 55, the first request after a restart took 159 to 174 ms for the sitemap, 164 to 194 ms for a word and 221 to 297 ms for the slowest pattern, three times each.
The same process took 5.9 s without the files. A save took 1 ms without a change, 0.6 s after a publication, and 6.2 s the first time.
With 20 million generated paths and no ledger, the file had 569 MB, a save took 36 s the first time and 2 s afterwards, and the process stayed within 44 MB (one run).

**Cost.** Every mirror now reads each description and README once in its life: 1,000 in a save, so 10,000 new data sets take about four hours, and 600 mirrors make about 800 reads a second meanwhile (calculated).
A mirror that is never searched pays that too. Saves write at most 128 KiB/s on average, and none starts in the first 10 minutes.

**Roofline.** Loading copies 104 MB three times, from the page cache through the checksum and the decoder. One copy would take about 25 ms.
**What remains.** A new mirror's first 15 minutes, a cold page cache on a slow disk, and changes in many blocks since the last save.

## Finding paths

The old Bloom filters of trigrams stay, one for each 48 KiB of paths. Behind them the paths are now compressed in memory, instead of in the ledger.
The index takes a stream of changes, which both a ledger and a verifying client can supply.

| Milliseconds for 2 million paths without a match | `*.{csv,tsv}` | `*.nc?` | `**/*[xyz]` |
|---|---|---|---|
| The glob library on each segment of each path | Not run | 2,209 | Over 5,000 |
| Each directory once, and a test of the literal suffix | 670 | 1,363 | 3,159 |
| A bit-parallel automaton before the library, without that test | 596 | 442 | 463 |
| A test of the last byte (e3e29f4a), and four workers (1b3424ea) | 97 | 124 | 105 |

A wrong guess: that filters of literals would make the library's speed irrelevant. A common pattern has only a dot as its literal.
At a load average of 90, four workers gained nothing over one (270 to 500 ms against 190 to 380 ms, on other paths).
A first budget charged four cores for the whole scan. 200 searches, 50 at once, then took 70 s. It now counts each worker's time, and the stable address has a whole core.

**Roofline.** A full scan decompresses and splits about 120 MB. At an assumed 1 GB/s that is 120 ms on one core, and the scan takes about three times that.
**What remains.** A pattern of only wildcards and slashes that matches nothing, such as `*/*/*/*/*/*/*`, reaches the library for every path: 1.1 s.
The first search builds the index on one core in 6 to 8 s. Reading the pages concurrently did not change that measurably.

## One certificate for each page

On an idle mirror far from the voters, a 404 took 870 ms and a 200 took 185 ms. Each of a page's lookups fetched its own freshness certificate, until their number
started the renewals that delay commands. A page now confirms one epoch and resolves locally: 160 to 450 ms for that 404, where a file's took 160 ms.

## Hostile descriptions

Every server parses what any publisher saves. The YAML library compares all keys of a mapping with each other: 30,000 keys took 5 s, and 3,000 equal ones 2.5 s,
with a message for each pair. The parser now checks the keys first. Markdown took 3 s for 64 KiB of `[a](`, and 1.5 s for a table of 1,000 by 2,000; both now stay text.
The slowest remaining inputs that were tried take 84 ms (Markdown) and 0.9 s (300,000 empty authors).

The 69 examples of the Citation File Format and 32 of DataCite gave two warnings, both for examples that are invalid on purpose.
extruct, rdflib and bibtexparser read all 101 pages; rdflib had schema.org as a vocabulary, not its online context.

## ZIP

archive/zip cannot predict its length, and keeps every header. The own writer lists the directory four times, and keeps 4 bytes for each file.
unzip, Python, 7-Zip and bsdtar from a pipe read its output. One file of 500 MiB went at 1.15 to 1.38 GB/s over loopback, and at 1.16 to 1.36 GB/s without the ZIP.
2,000 small files took 0.2 to 2.1 s in the wide-area mesh. Measuring takes about 7 µs for each file, so the refusal of a directory above the limit takes 7 s.

Readers look for the last end record. A body that stops within 64 KiB after a member that is itself a ZIP would therefore open as that member.

| Option | |
|---|---|
| Append padding or an invalid end record after a failure | No: a client that retries and skips the bytes that it has, as wget does, would keep them in a complete-looking file |
| Deflate's stored blocks, with a boundary inside the signature | No: a ZIP with a comment has it elsewhere |
| An invalid end record in an extra field of each local header | Chosen: 26 bytes for each file, and a truncated body stays a prefix |

The server writes the next header before it can fail. A connection that breaks exactly between a nested ZIP and that header shows only in the length.
