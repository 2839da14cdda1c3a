# Review of the finished product

A model that had written none of the code followed the manual as owner, operator and researcher, on a mesh of 5 operators built
with `init` and `join`. It then read the code against the specifications and the layout. This entry lists what that changed.

## Certificates never stopped growing

A certificate of 150 voters is 8,898 bytes, so an idle archive added 4.7 GB a year to every server.

| Who needs an old certificate | Which |
|---|---|
| A citation (`/epochs/N/files/`, `--epoch N`) | None: retired entries stay in the current manifest |
| A save certificate | None: it carries its own |
| A new server or client | Those that changed the voters |
| Someone who asks when a file was accepted, and by whom | That of the epoch that added it |

Deleting everything old would lose the last row, so only epochs with an empty change set expire, after 10,080 epochs. They have
their own key prefix, and one range deletion every 256 epochs removes them without a scan or a stored cursor.

200,000 epochs of 7 voters, with a publish in every 1,000th, one run each:

| Ledger directory | After 40,000 | After 200,000 |
|---|---|---|
| Without deletion | 38 MB | 148 MB |
| With deletion | 37 MB | 145 MB |
| With deletion, and Pebble's minimum age for rewriting a blob file lowered from 10 minutes to 1 s | 24 MB | 25 MB |

The second row looked like a failure. One kept certificate holds its whole blob file until Pebble rewrites it, and the run was
shorter than that age. A real server reaches the first deletion after a week, so the third row applies to it. No server was run for a week.
The certificates of epochs with a change got [a limit later](ledger-growth.md).

## A chain had no limit

Any query with an old epoch made a server decode every change of voters, 14 KB each at 150 voters, outside the limit on large
requests. Past 64 MiB no client could have read the answer. A chain now ends after 4 MiB and the client asks again; above 64 KiB it
counts as a large request. What remains: archive files and save certificates hold the whole chain, and each command verifies it.

## A torn pin blocked deletion

A pin that a crash tore could not be told from an acknowledged one that had rotted, so it blocked every deletion until its epoch.

| Option | Result |
|---|---|
| Treat a short file as torn | Guesses: a file system check also truncates files |
| Write, sync, rename, sync | A second sync round in every save |
| Write `NAME.new`, sync, rename without a sync; finish the rename at the next start | Chosen. One sync round, and only a `.new` file can be torn |

## Readers at a bandwidth cap

A redirect keeps scripts working that do not retry, but curl and wget would accept the other holder's wrong bytes. So the default is
still 429, now with another holder's URL in the body, and `redirect_at_cap` is the operator's choice.

## Mirroring one directory

Placement by directory was rejected: an operator that chooses its files can collect every copy of one, and an inventory of shards
could not describe it. `get -r --delete` with `adopt` keeps and serves a directory, without credit as a holder.

`adopt` also keeps copies that the server already has. Replacing them with links would save space, but every mirror of one rsync
source would then lose a file together.

## Specifications and libraries

The rules on `Host` and `Last-Modified` were checked against quotations of the RFCs, and Pebble and CertMagic against their source.
The full RFC texts were not at hand, so the other rows rest on the model's knowledge of them and on real clients.

| Checked | Found |
|---|---|
| RFC 9110: ranges, preconditions, validators | `Last-Modified` could be in the future. Listings and Metalink ignored `If-Match` and `If-None-Match`. Both fixed |
| RFC 9112: the gateway's own connection loop | An invalid `Host` got 200. The new parser passes it to net/http, which answers 400 |
| RFC 5854 | Nothing; aria2 also accepts an empty file. RFC 6249 is not implemented: it describes redirects, which are off by default |
| BLAKE3 and Bao | Nothing. Trees, hashes and slices are compared with the library's |
| Pebble | Commits and ingestions are synced; unsynced writes only drop garbage or cache a certificate. A scheduler constructor meant for tests was replaced |
| TLS, CertMagic | The certificate expiry metric panicked until ACME had issued a certificate: `GetCertificate` needs a real connection. Fixed |
| RFC 8493 | A name in another Unicode normalization was refused. Fixed. Conformance suite: 27 valid bags accepted; 15 invalid and 12 that leave the bag refused; 4 of 6 with warnings accepted |
| pooch 1.6 and 1.9, fsspec 2026.9, DataLad 0.18 | pooch 1.6 does not read quotes, and every name had them. Now only names that need them do. pooch 1.9 and DataLad fetched all 111 files, and fsspec listed and seeked. These runs are not part of the test suite |

## Following the manual

- The dashboard told readers to `grep archive_id` in a file from the mirror. JSON decoding ignores the case of a key, so the
  program could have used another ID than the one shown. `status` now prints the whole ID that the program uses.
- After the package's `join`, the hint was to run `serve` by hand, as root, which leaves files that the service cannot open.
- The owner's archive file names only the owner's server, so `status` failed on the day that it was needed. The manual says to refresh it.
- `export` had no page, and the caps had no metrics.
- The package was installed with apt into an overlay of the root file system, and its server ran as the user `mirrormesh`:
  join, publish, `get -r`, `doctor`, `adopt`, purge. The unit itself was only checked with `systemd-analyze`.

## Layout

`deadcode` found one function that only tests use, a constructor for fixtures. A search for repeated runs of six lines found only
imports and declarations; a search by name found three copies of a cancellable sleep and six of a non-blocking signal, now `wakeup`.
The direction of imports was not enforced: `test/repository` now checks it against the table in
[architecture.md](../docs/architecture.md).
