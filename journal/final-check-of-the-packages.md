# The final check of the packages

A model that wrote none of the product followed the README and the manual as a new user, on a fresh clone of **235ce433**. Its product code is that of ed2119cc.
**The Debian package, the wheel and the Go library each downloaded a file and a data set with the right bytes.**
Each step ran once, on Linux on amd64 with 3 cores of a shared machine. No duration here is a benchmark.

## The README

The commands ran as written, in a network namespace and with a private `/usr/local/bin`.

| Command | Result |
|---|---|
| `make install`, and the commands of "Try it" | The 70 files of `get -r` and the file of `curl` equal their sources. The server exits 0 |
| `make demo` | "Every promise held", after 78 s. Of 6,400 reads none failed, and none was wrong |
| `make test` | **Not run whole,** since CI runs it. It passes with `PACKAGES` set to three packages |
| `make release` | Six programs, six wheels and two packages in 98 s, which match `SHA256SUMS` |
| The manual's `git clone --depth 1` and `make install PREFIX=…` | The program runs |

"Try it" left the archive's private keys as untracked files in the checkout. Git now ignores its two directories.

## The packages

The package's program made a mesh of four operators on loopback, with `init`, `join` and `operator admit`. One server joined in `/etc/mirrormesh`, ran as the user `mirrormesh`, and passed `doctor`.
The data set had 1,005 files and 94 MiB, among them one of 67 MiB, an empty one, and a name with accents, an apostrophe and `%`. `cmp` and `diff -r` compared each download with the source.

| Package | Installed | One file | The data set |
|---|---|---|---|
| Debian | By `apt install`, in a new minimal root of Debian 12 | `get` | `get -r`, and then `verify` |
| Wheel | By `pip install`, in a new virtual environment of Python 3.11 that had only fsspec | `fsspec.open`; `get` | `fs.get` of a tag; `get -r` |
| Go | In a new module, with a `replace` directive | `Read` | `os.CopyFS` of a tag's snapshot |

- The first byte of every object was then inverted on three of the four servers. With new caches, all those downloads had the right bytes again.
- Each package reported a retired directory as retired, and an absent path or hash as not found.
- Purging the Debian package kept the key and all 1,005 objects.
- The manual did not say how a module obtains the library. It now does.

## Files that users write

A generator wrote each sample again as editors, Windows and spreadsheets save it, and a build of 9bc520de read them. A result is *equal* if it is the one that the generator expects.

| File | Variants | Equal | Refused, with a message | Other |
|---|---|---|---|---|
| `config.toml` | 29 | 12 | 12 | 5 name another path, or omit the quota, and are read as written |
| The archive file | 38 | 33 | 5 | |
| A list for `--files-from` | 12 | 10 | 1 | An empty list selects nothing |
| A list of URLs | 12 | 11 | 1 | |
| A list of checksums | 12 | 10 | 2 | |
| `CITATION.cff` | 37 | 27 | 9 | Decomposed accents stay as typed |
| `datacite.json` | 54 | 28 | 11 | **9 lose the month and the day, with no warning.** 6 have another text, which is kept |
| `servers.csv` | 61 | 17 | 43 | An empty region is shown as empty before the signature |

The first four, and the two descriptions, were also saved with a byte order mark and CRLF, and as UTF-16, with equal results.
In Windows-1252, five are refused as not UTF-8. The archive file is accepted, since its name comes from the genesis.

**Fixed (3a6d6703).** `datacite.json` matched its types by letter case. `issued` lost the day, `abstract` let another description replace the abstract, and `organizational` made an institution a person.
The test of all three failed before the change. That fixes one of the nine variants.

## The documents

The manual, the design pages other than the formats, the known issues and the changelog were read against the commits since b01715cf and their changed constants.
A script looked up their flags, identifiers and paths in the code, and none was stale. The older text was not compared with the code line by line.

| Page | Correction |
|---|---|
| The changelog | It lacked the signers that the absence of a hash needs, and the space of the search index and the download counts |
| Reading | It still let any servers that answer within 3 s decide that absence |
| Configuration | An omitted `storage.quota` is the whole disk, not the `--capacity` |
| Storage | `disk add` needs `--force` after a key rotation |
| Limits | It lacked the list for `--files-from` |
| The design of the history | It had both the old and the new rule for lost counts |
| The journal's index | Four entries were marked as wholly current, although a part of each has been replaced |

## Open

None of these has a test.

- An `Issued` date in `datacite.json` that is not like `2026-01-31`, or whose type is misspelled, is ignored with no warning. The page then has only `publicationYear`. DataCite also permits ranges, so a warning needs its whole grammar.
- `servers.csv` is refused with semicolons, tabs, further columns or another order of columns. Each message names the line.
- A no-break space after a key of `config.toml` is reported as the character `Â`, with its line.
- The Debian package's documents have 51 links to files that it lacks, 43 of them to the journal.

## Not covered

- systemd: the server ran with the unit's command, user and umask, and without its sandbox.
- The programs for arm64, macOS and Windows were built and not run.
- pip did not download fsspec, since no index was reachable. The library was not fetched by its module path.
