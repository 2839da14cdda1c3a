# Publishing: uploads, receipts and submission

## Problem

A save needs receipts from 4 of a shard's 7 holders while a tenth of the servers are offline and some are paused or lie.
The publisher must not wait for a paused holder, and must not report success on any server's word.

## Choices

| Question | Options | Chosen |
|---|---|---|
| When is a save done? | The server's "certified in epoch N"; a proof | The client looks each path up under a root that it has verified. A false "certified" then counts as one failed server |
| When is a rejection final? | The first one; a proof; several | Rejections are unsigned and most cannot be proved. Three servers must agree, and the manifest is checked afterwards, since a concurrent publisher may have made the same change |
| Where do holder addresses come from? | One server's list; signed attestations; a majority of three lists | One false list could hide every honest holder and leave 4 colluding ones. Attestations cost 397 KB and 600 signature checks at 600 servers. Three lists are fetched in parallel with the plan |
| When to hash? | All files first; batch by batch | Only paths that exist are hashed first, because only they can conflict. New files are hashed in the pipeline, just before their upload |
| A save certificate for many epochs | One part per batch; one proof at the end | The manifest keeps every entry, so one chain and one page set prove all files. The format with parts was written first and removed |

## What went wrong

1. **A fixed stall timeout multiplied the copies.** A transfer with no progress for 500 ms plus a disk allowance got a backup
   at the next rank. On a machine at a load average above 400 every holder missed it: with 12 operators, each object of the Go
   source tree ended on 12 servers instead of 7. The timeout is now at least twice the slowest receipt so far, and eight times
   longer until the first receipt. The unit test with all holders slow contacts exactly 7.
2. **One round of backups per failure overflowed the change.** Each failed holder started up to one transfer to every other
   server. A batch of 5,000 files on 60 loaded servers collected 14,518 receipts, above the limit of 8,192, and the publish failed.
   Failures now share rounds, at a delay that doubles from 5 ms to 2 s, and receipts that no file needs are left out.
3. **Hedging a submission like a read.** The read path's hedge after 250 ms, doubling, sent each 650 KB change to several more
   servers while its epoch was still being decided, and each of them forwarded it to the proposers. A submission is now hedged
   after one round timeout plus 1 s for each 32 KiB. This was changed together with the voter's handling of large changes
   ([separate-machines.md](separate-machines.md)), so its own gain was not measured.
4. **The spot check met retirement.** A holder answers 410 for content that is retired and being added again. Accepting every 410
   would let a holder that stored nothing pass, so it passes only if the manifest proves that content retired.

## Left

A small save at 100 ms round trip took 1.7 s, of which the epoch was 0.42 s; the rest was about 13 sequential round trips
of the client. The server list and the directory check now overlap with the other requests. [publishing-over-real-links.md](publishing-over-real-links.md) removes more of them.
