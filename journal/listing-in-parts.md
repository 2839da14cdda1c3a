# Listing in concurrent parts

## Problem

A recursive listing was a chain of queries of 1 MiB each. No entry was usable before the first MiB had arrived, and the next
query was sent only after the caller had consumed the last entry of the previous one.
A download therefore began a quarter of a second late, and a selection had to list the whole directory.

The author and the testers are models. Unless a table says otherwise, the figures are from `benchmarks/library` on the
data-set mesh (28 servers, MTU 1,500, a new client in `eu`, a round trip of 20 ms), on a shared machine with a load of about 25.

## The limit

37,000 entries are 3.2 MB of pages. `curl` needs 0.227 s for that many bytes from a near mirror on a new connection: one round trip
for the connection, and nine of slow start. With the query for the epoch, one perfect stream would take 0.25 s.
"One round trip plus its bytes" at the link's rate, 0.03 s, is not available to a new TCP connection.

## Options

| Design | All entries, s | First entry, s |
|---|---|---|
| Answers of 1 MiB, one after another (before) | 0.39 to 0.47 | 0.22 to 0.25 |
| Only a first answer of 32 KiB | 0.40 to 0.50 | 0.10 |
| Only concurrent parts | 0.41 to 0.48 | 0.22 to 0.25 |
| **Both: 12 parts of up to 4,096 files** | 0.30 to 0.33, and once 0.58 | 0.10, and once 0.38 |
| Both: 24 parts of up to 1,024 files | 0.28 to 0.33 | 0.10 |
| One streamed response (not built; the limit above) | 0.25 | 0.07 |

Seven alternating runs each. Neither half shortens the whole listing by itself: without the short answer the parts start after the
slow start of a whole MiB. The slow run waited for a freshness certificate, which a server without readers first collects from the voters.
24 parts gain about 15 ms and double the memory and the requests that a server sees at once.

**A streamed response** was the first plan. It would be 60 ms faster, but every answer of a server is buffered, charged to a memory budget and
paced, and the scheduler hedges whole answers. A stream needs its own version of each, and depends on one server's link, which may be 50 Mbit/s.
Parts are ordinary queries. They needed no change to the server's handler, the transport or the scheduler, and a cache can keep them.

The parts are uneven, 40 to 810 kB here, because a subtree can only be cut once its page is known. The largest sets the time.

## What else follows from ranges

- A selection is a list of ranges in one descent, so no page is sent twice. Three names in 6,000 files cost under an eighth of the listing.
- The listing of one directory is a scan that skips each subdirectory. It has replaced the client's second loop, and the extra scan with which that
  passed a long run of dead entries. That loop existed because its resume key ended in the byte 0xff, which a CBOR text cannot hold. The key after `d/` is now `d0`.
- An update needs no new mechanism. An interior record has the last epoch of its subtree under the hash, so `Diff` already skips unchanged subtrees.

## Memory

One local server, empty files, the resident maximum of the client, which includes a page cache of 32 MiB and the collector's slack:

| Entries | Queries | Bytes | Memory | Time |
|---|---|---|---|---|
| 10,000 | 7 | 0.9 MB | 20 MB | 0.06 s |
| 1,000,000 | 204 | 91 MB | 111 MB | 3.6 s |
| 3,000,000 | 580 | 273 MB | 124 MB | 11.4 s |

A distant part can arrive long before its turn, and the cache would have evicted its pages by the time that each file's read checks
for a retirement in them. The scan adds them again when it reaches the part.

## Left as it is

The holder map is requested beside the epoch. It has 117 kB and arrives after 0.11 s, about with the first entries. A bitmap would halve it,
and save at most one round trip. On an idle mesh the first freshness certificate takes 0.25 to 0.47 s, and nothing is listed meanwhile:
a speculative listing would cost a selection or an update the bytes that they are meant to avoid.
