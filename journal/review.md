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
[architecture.md](../docs/design/architecture.md).

## Audit of the tests

A second model listed every decoder, durable write, input, cheat and accident from the source, and looked for the test of each.
Writing the missing tests found these faults. Each test fails on 0422538.

| Fault | Measured | Fix |
|---|---|---|
| A malformed CBOR list of empty maps allocates a struct for each byte. Anyone can post one to `/v1/changes` | 862 MB for a change set of 1 MiB | Inputs above 2 KiB are first checked against a schema derived from the Go type |
| `status` said that its epoch is verified, and printed the server's number, roots and totals | A reply with a later epoch or another root was accepted | Those fields come from the client's checkpoint |
| A status reply with a long list of `{}` | 748 MB for 1.5 MB | The lists are counted first |
| The adoption index had no checksum | 29 of 39 changed bytes withdrew an intact file until the next walk, or linked it under a wrong ID | An optional checksum in each entry |
| A server URL that ends in `?` turned each route into a query | Clients requested a path of that server's choice | The `?` is dropped |
| A killed `join` left `config.toml` without `request.json`; `export bag` wrote its files in random order | SIGKILL at each rename and link, by strace | The defining file is written last |
| A large file named as a save certificate was read up to the limit of 2 GiB | | A file above twice its limit is refused unread |

The 57 existing fuzz tests missed the first one because they assert results and not allocation, and their inputs stay small.

| Option against the allocation | Result |
|---|---|
| A lower limit on list elements | No: a receipt list may have 160,000 indexes, and lists nest |
| A budget of memory for each input byte | No: valid lists need a factor of about 30, which leaves 1 GB for the 32 MiB of open requests |
| A minimum length and a major type for each Go type (chosen) | It rejects only what the canonical-form check rejects later, so versions cannot disagree. The format packages' tests also passed once with it applied to every input |

The first two were reasoned, not built.

### Decoders and verifiers

Each new fuzz test ran for 22 s on 3 shared cores, with 5,800 to 980,000 inputs, and found nothing after these fixes.

| Input | Had a fuzz test | New |
|---|---|---|
| Signed formats | Envelopes, keys, genesis, membership changes, pages, chunk and span proofs, chains, change sets, publications, attestations, challenges, evidence, save certificates | Audit passes, the schema check |
| Peers | Frames, epoch messages, gossip, catch-up, challenges, referrals | The voter's handlers and `/v1/changes` |
| HTTP requests | Headers, paths, ranges, queries, object queries, uploads | `X-Forwarded-For` |
| Replies to a client | Headers, query answers, attestations, holder maps, challenge responses | Status, upload and change replies; server URLs |
| A server's disk | Object records, voter state, holdings state, reports, addresses, usage, the volume marker | Shard table, write sequence, pins, records, adoption index, conduct failures |
| A user's files | Configuration, archive, change, evidence and key files, checksum lists, bag manifests, blocklists, checkpoints | Other bag tag files, partial downloads |

Three replies have none, since each is one bounded call of `encoding/json`: `/v1/identity` in gossip and in `doctor`, and the admin listener's.

### Durable writes

| State | Crash test |
|---|---|
| Objects, pins, `holdings.state`; the ledger; voter state | Power loss at every write and sync, on a simulated disk |
| Tree rebuilds, quarantine, refetch, deletion of orphans | The same (new) |
| Adoption links and index | A failure at each create, link, rename, removal and sync (new). The simulated disk has no links, so nothing unsynced is discarded |
| Evidence, addresses, conduct failures, usage, the volume marker, keys, configuration, archive, change and certificate files | All use `durable`, which is killed and failed at each system call |
| The directories of `init`, `join` and `export bag` | SIGKILL at each rename and link (new) |
| Downloads; the client's checkpoint | Never synced. An interruption at each write, with any bytes left in the partial file (new); any bytes in the checkpoint |
| ACME accounts and certificates | None: CertMagic writes them |

### Limits, cheats and accidents

Every input had a limit, but few were documented. [limits.md](../docs/manual/limits.md) lists them, and a test sends each input past the
figure on that page. It also fails if the source has a peer method that the page lacks.

Each cheat and accident had a test with real processes. These were added:

| Gap | Test |
|---|---|
| 680 of the 700 admitted Sybil keys never acted | Each key opens its own link, claims every shard, fails every honest server and passes other Sybils. None gains credit, and evidence still spreads |
| Retention and purges were tested within one package | Both on 4 servers, one of them offline meanwhile, under a policy with 20 s of retention |
| Nothing checked that a rotated key stops working | Admin, operator and server keys |
| No test mixed two versions | The rolling upgrade below |

The Sybil test first used `equivocate-inventory` as its cheat, and evidence took 341 s. That cheat draws its victims from all
attesting servers, so it almost always lied to Sybils. With `wrong-bytes` it took 2.5 s.

Still weak: a kill of the whole mesh on one machine keeps unsynced writes, a full disk is `EFBIG`, and CI shortens the 10-minute pause to one minute.

`-sybil-processes 100` passed on 3 shared cores. All 700 as processes were not run in this audit; [thousand-machines.md](thousand-machines.md) has such a run.

### Rolling upgrade

`test/compatibility` starts 14 servers of 0422538 and restarts them one at a time with the new program, on the same data. Both
versions' clients record meanwhile. While every quorum needs both versions, each version refills an empty disk and has a cheat, and
three voters fail. At the end two servers go back to 0422538.

| Upgraded to | Seed | Result, on 3 shared cores under `-accelerate 5` |
|---|---|---|
| b5c6887 | 1 | No violation in 308 epochs and 6,071 reads; every honest server stayed verified in all four steady phases |
| 9723634 | 5 | The same, in 307 epochs and 6,114 reads |
| 785aab4 | 9 | The same, in 339 epochs and 6,214 reads |

### Review of the later fixes

| Finding | Reproduction | Outcome |
|---|---|---|
| An auditor inherited the denied files of all verdicts, so a minority could add files that the server never held | An honest server that got a lost file back stayed unverified for 18 minutes, against 9 to 15 s | Fixed: 16 to 20 s |
| Honest auditors inherit the lie of a brief Byzantine majority | Unverified for 11 or 21 minutes after that majority ends, against 16 to 28 s for other false verdicts | Kept, and stated in [audits.md](../docs/design/audits.md) |
| A denied file stayed required after its retirement, also if the server had denied it because it knew of that retirement first | An honest repairer one epoch ahead of its auditors stayed unverified for 10 minutes, against 3 s | Fixed: a denial counts only if the file was live in its epoch |
| A client without a holder map looked up the mirrors for each segment | 24 queries for 24 MiB | Fixed: 1 |
| Each listing polled a third of the voters, and one voter that always reported a proposal delayed each miss | By reading only | Both changed |
