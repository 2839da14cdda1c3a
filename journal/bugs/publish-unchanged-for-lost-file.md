# `publish` said "unchanged" for a file that no server had

**Found** by the known-issues tester, a model. Every copy of one of 2,000 files was deleted. A repeated `publish` exited 0 and
uploaded nothing, so an owner could delete the last copy.

**Cause.** The client trusted attestations, which lag behind a loss. It also skipped that check silently after 3 s, or if its
clock made every server look offline.

**Fix.** Attestations are not consulted. The client offers each unchanged file with the parameter `check`, for which a holder
hashes its copy, and counts the file as saved when two operators have done so. Otherwise it uploads the file, and exits 5 if it
cannot. A full or draining server answers a check, which pins nothing. A released server ignores the parameter, and answers as for
any offer.

Rejected: `--restore` as the default, which needs four receipts from servers with free space, pins every file and delays
evictions; one confirmation, which one false answer could give; and a `stat` in place of the hash, which misses damage.

**Test.** `TestUnchangedFileIsUploadedUnlessTwoOperatorsHaveIt`, `TestUnchangedFileFailsIfNoHolderConfirmsOrTakesIt` and
`TestDrainingServerAnswersOffersThatAddNoCopy`, all seen to fail without the fix.
`TestPublishRetriesWhileEveryServerIsUnavailable` keeps its servers' upload route after the outage, since its unchanged file needs
holders. `known/publish-unchanged-for-lost-file` passes, unchanged, with and without `--control` (one run each).

**Cost.** A repeated `publish` makes at least two holders read every unchanged file, as the client does, and sends 74 bytes a file
to each. It needs two holders to be reachable.

Measured with 7 servers on loopback, on a shared machine with a load above 100 on 32 cores, alternating the two clients. The new
client also has the wait for pending changes and the proof of the printed epoch.

| Servers | Command | Client 420af68 | New client |
|---|---|---|---|
| New | 10,000 unchanged files of 20 kB | 1.97, 1.48, 1.39 s | 2.07, 2.21, 1.90 s |
| 420af68 | The same | 1.54, 1.67, 1.36 s | 2.49, 2.34, 2.53 s |
| New | One small new file, mean of 10 | 130, 90, 132 ms | 94, 70, 106 ms |
| 420af68 | The same | 115, 117, 83 ms | 133, 89, 167 ms |

The difference for a small file is within the noise. The files were in the page cache, so a holder's disk adds to the first rows.
