# Testing the downloads of data sets

A model that wrote none of the code listed the promises of the manual's pages on reading, the library, Python and HTTP, and tried to break them.
It used 8 server processes of 6 operators on loopback, 20,000 small files, 307 files of up to 70 MB and 24 unusual names, and compared every byte.
The machine was heavily loaded, so nothing here is a measurement of speed.

## Bugs

| Bug | Evidence | Fix |
|---|---|---|
| Two concurrent `get -r` of directories with equal names, sizes and times cached one's hash under the other's inode. A later `get` kept the wrong bytes and exited 0 | 5 of 12 rounds; 0 of 24 after the fix | The file is held open across its rename |
| After an outage, a gateway never again answered for the pieces that it had been prefetching | s5cmd hung; 359 fetches still waited after 7 to 10 minutes | `ReadFiles` ends in an outage without calling the remaining `Receive` functions, which the prefetcher took for impossible. Its fetches now end with that call |
| `get -r -j N` could hang when no server answered | Found by looking for the same assumption; a race, which a test hit within 150 runs | `ReadFilesOptions.MaxPendingCount` replaces a semaphore that only `Receive` released |
| `get` of a range, to standard output or of a file up to 16 MiB failed at the first outage | A test | `ReadOptions.OutageTimeout`, over the existing `RepeatDuringOutage` |
| A citation URL of another archive gave this archive's files of that path and epoch, also with `--delete` | A test | The URL must be under the archive's address or one of its servers |
| The upgrade steps implied that released programs read until `admin upgrade` | Against upgraded servers of a format 3 archive, every command of 29ef398 exits 5: the servers refuse a field of its queries | The steps say so. The list query, which only those programs sent, is removed |

Two options for the citation check were not built. Asking the URL's host for its archive ID would accept a gateway, but needs a rule for a host that is gone,
and contacts a host outside the archive. A warning would still delete files. The refusal also hits the URL of a gateway or a removed server, and prints the path and epoch to use.

Calling every `Receive` with the error would have fixed both hangs in one place. It changes the documented contract of `ReadFiles`, and was not tried.

## What held

| Subject | Tried |
|---|---|
| Updates | An edit right after a download, restored modification times, moved and swapped trees, and a hash cache and listings that were bit-flipped or truncated |
| Selections | 43 valid patterns as `--include` against `--exclude`; 60 random combinations through `get --delete`, `verify`, `du` and `export`; 12 encodings of a list. Trailing spaces are refused with their cause |
| Interruptions | 36 runs under SIGKILL; up to four concurrent runs with different selections and `--delete`; no free bytes; no free inodes |
| Mirrors | Wrong, shifted, truncated and trickled bytes on three servers; three killed; three paused. Each beside `get -r`, a `Snapshot`, Python, and s5cmd through a gateway |
| HTTPS | One `get` of 12,001 files from 6 servers, and one beside two lying servers and a paused one |
| Outages | All servers paused for 40 s or killed for 20 s under `get -r`, and killed for 14 s under Python's `get` |
| Listings | 120 walks of 12,000 files with pages dropped, repeated, reordered or damaged. With one honest server of three all 60 were exact; with none, 41 were exact and 19 failed, never as "not found" |
| Changes | Replacement and retirement under a stopped download and behind a gateway's cache; two files that no mirror has |
| 29ef398 | 35 command lines gave equal exit codes and files with the released program and servers, and with the new ones |

The reviewer also read the changed fault tests of `localcopy`. They are as strict as before, except that the case of a file on another device had been dropped. It has a test again.

## Not changed

- The gateway's prefetcher and the snapshot's read-ahead stay separate. One pins pieces in a disk cache for many readers and follows their listings; the other holds whole files in memory for one.
  They share only the idea of a credit.

Not tried: a real power loss, a changed address, a five-minute outage, network or case-insensitive file systems, Windows, macOS, and a million files.

## Missing paths of a list

The retired path of `--files-from` that exited 3 had a second form: in an unconfirmed epoch, a listed path that was published later was "not found" too.
A selection now resolves each missing path that it names, in the same epoch, and reports that cause. Both tests failed before. Only the first missing paths are resolved, and a retired directory is still "not found".
