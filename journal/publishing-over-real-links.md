# Publishing over real links

All real-time figures are from one 32-core machine with the emulated reference network (60 servers, 40 operators, no slow start),
at load averages of 20 to 130 from other jobs. They are noisy.

## A slow upload expired

Receipts last 1,000 epochs, which is 43 s while another publisher saves 23 files a second. The holder then deleted the object as an
orphan, so every retry started from zero and expired again.

| Option | Result |
|---|---|
| Longer receipts | Moves the limit, and keeps more pins |
| Receipts that expire by time | Safety would depend on clocks |
| **Renew receipts, and keep orphans by time** | The clock only delays a deletion. Orphans last 17 hours, as they do in an idle archive |

A renewal must not hash the objects again: 100 GB takes longer than a receipt lasts. A holder remembers the last 1,024 large lists that it checked.
With real servers, receipts of 100 epochs and 23 saves a second, a 15 MB upload to 4 holders took 20 s and 466 epochs, and sent each copy once.

## Resuming within a file

| Option | Cost |
|---|---|
| A durable partial file | A new kind of file to recover and account for, and the prefix is hashed again at each resumption |
| **Suspend the write, with its open files and hash states** | Lost if the holder restarts. No change to the store or to its order of syncs |

A publish of 1 GiB to 4 holders, killed after 3.0 of its 4.3 GB, sent 1.27 GB when it was repeated.

## Slow holders

A batch waited for its slowest needed holder, and then as long again for every other one, paused ones included. Now a transfer that is
4 times slower than the median gets a backup for the files that lack receipts, and nobody waits for a stalled or silent holder after the certificate.

| 512 files of 1 MiB in virtual time; 10% paused, 30% at 50 Mbit/s | Batch |
|---|---|
| Before | 22.2 s |
| No wait for stalled or silent holders | 11.3 s |
| Backups for lagging holders too | 3.1 s |

| 1,024 files of 1 MiB, real processes, none paused; three meshes, old program first | Seconds | Copies of a file at exit |
|---|---|---|
| Before | 24.9, 24.9, 24.5 | 7 |
| After | 8.3, 6.5, 9.9 | 5.9, 5.3, 5.4 |

The cost is in the last column: slow holders now fetch their share by repair, after `publish` has returned. The same bytes cross their links.
A run of 30 GB was not made.

## One small file

`go run ./benchmarks/saving -dir D -paused 0.1 -one-shot -saves 20 -interval 500ms`, with seeds 1 to 3 and the programs alternating.
Each save is a new client in one of the readers' regions. None failed.

| Client | Mesh | p50 (ms) | Slowest (ms) |
|---|---|---|---|
| Before | 1 | 1,741, 2,188, 1,563 | 3,266, 3,800, 3,228 |
| Certificate and proof in one query; no wait for silent holders | 1 | 1,430, 1,730, 1,778 | 2,851, 2,886, 3,197 |
| The spot check's connection opens during the upload | 1 | 1,463, 1,878, 1,404 | 3,020, 2,740, 2,403 |
| The same | 2 | 1,543, 1,867, 1,877 | 2,399, 2,764, 2,553 |
| The upload starts on the nearest server's answer | 2 | 1,052, 1,192, 1,273 | 1,875, 2,471, 2,118 |

I first guessed that polling three operators for the epoch and the directory would cost 100 ms, and kept it before the upload. A trace showed
about 550 ms. The polls now overlap with the upload, and the plan takes about 50 ms. They still decide: no receipt is used unless
the majority's addresses equal the first server's, and no success is reported before the poll of the epoch. "Unchanged" and every refusal
wait for the poll, because no voter checks those.

Submitting the change during the spot check would save one more round trip. It was rejected: a file could be certified on receipts that then fail,
and a repeated `publish` would call it unchanged.

What remains is the upload (280 to 610 ms: three round trips to the fourth-nearest holder) and the epoch (270 to 970 ms).
