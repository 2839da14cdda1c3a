# An independent test of relayed uploads, the hash cache and imports

The tester is a model that wrote none of this code. It took the promises from [the design](../docs/design/uploads.md) and the manual's pages on owning and importing, and
tested real processes on loopback, on tmpfs unless stated. The machine had 32 cores and a load average of 60 to 1,300, so no duration here is a benchmark.

## Recorded runs

Each saved 1,406 files of 465 MiB, up to 160 MiB each, under the default policy, beside `mirrormesh-testnet record --read-rate 20`.
A receive cap left time for the faults, whose targets were the servers with the largest growing files. Afterwards `b3sum` hashed every stored copy, and `get -r` was compared with the source.

| | First, before dd62caf6 | Second, at dd62caf6 |
|---|---|---|
| Operators, receive cap | 11, 6 MB/s | 13, 10 MB/s |
| Holders | 2 killed, 2 paused | 1 killed, 1 paused; `receipt-without-storing`, `wrong-bytes`, `trickled-bytes` |
| Disks | 1 filled, 1 unmounted, 1 wiped during an upload, 2 wiped just after the save | 1 wiped during an upload |
| Publisher | Killed once, paused for 12 s | Killed twice |
| Lost files, wrong bytes | 0, 0 | 0, 0 |
| Copies | Exactly 7 of each | 7 to 10, once two cheats were honest again. Until then 231 files had 6, since an unverified server keeps its rank for 30 minutes |
| Right reads; acknowledged writes | 8,068; 672 | 7,735; 661 |
| `check` | **"Reads succeed" is violated 3 times** | No violation |

The three reads got 503 from the server whose disk was filled, which could not store the newest epoch. The recorder does not see `fill-disk`.
With that fault declared by `--fault impaired:...`, the same record has no such violation.

## Found and fixed

| Bug | How it showed | Fix |
|---|---|---|
| A second page of an S3 listing with status 200 and an `<Error>` or `<html>` document counted as the last | `--replace --delete` exited 0 and deleted 51 of 1,051 paths | 3113f24b |
| On tmpfs, a mapped page that is read and then written changes no time, even after `munmap` | `publish --replace` exited 0 with "1 unchanged". ext4 was right | fbd47ff2 |
| A changed weak ETag, or a new target of a redirect with the same size and date | The same | fbd47ff2 |
| After a dry run, small objects were fetched one at a time, which counted as holders without progress | 1,000 objects of 20 bytes at 50 ms each: exit code 5 after 113 s. Now 7 s | a36005f5 |
| A malformed `Location` was printed with its password | A mock server | 3113f24b |
| The rate below which a job is starved included the waits for earlier jobs | 3 operators that send 20 KB/s, 12 MB: stopped after 162 s. Now 33 s. In virtual time, 14 minutes | `TestWaitingForJobsDoesNotLowerTheRateThatTheyNeed` |

The tester repeated each on real processes after its fix, and wrote only the last fix.

## Open

- **An open request hides its offset.** A holder offers a part only once the request that writes it has ended. Repeated at once after SIGKILL, `publish` sent all of 80 MB again; 4 s later it sent 23 MB.
  A capped holder was still reading its socket buffer. After a lost connection the request lasts up to a minute. Ending it at each new offer would let two publishers of one file stop each other.
- **Full servers.** `TestPartitionsLeaveNoExtraHoldersAndBlockNoSave` passes because its batch is below the 2 MiB from which one is [relayed](upload-relay.md). With files of 32,000 bytes it failed in 2 of 3 runs:
  2 minutes after the heal, 8 and 25 of the 80 new files had 5 or 6 audited holders. All 12 servers had become full. A full server accepts a push into its margin, but starts no routine repair. That size was not run with direct pushes. It has since been [fixed](bugs/relayed-upload-onto-full-servers.md).
- **Capped sources cost about 16 s for each holder,** since a receipt resets the starvation counts. 12 MB took 19 and 39 s with 4 and 5 operators at their monthly caps, and 1 s without caps.
- **The sampled check misses small damage,** as documented. With the same 4 bytes wrong in every copy of 30 MB, `publish` exited 0 with "unchanged". `--restore` repaired them.
- One full server of 1 to 3 operators fails a save with exit code 5, and the message names it.

## No bug found

| Area | Tried |
|---|---|
| Relay requests | Signed by the publisher or an admin, for another server or archive, with a negative or excessive range, for an object that was not offered. A replay is answered, with bytes that its signer may read |
| Offers | Signed by a server, altered, for another server, with sources outside the membership or too many, with a wrong SHA-256 |
| A false relay | Bytes overwritten in the feeder's growing file: three right copies, and no wrong one |
| Small archives | 1 to 5 operators: plain, at a monthly cap, one full, one draining |
| Bytes sent | 1.02 for each new byte of 702 files, from the publisher's count of written bytes |
| Hash cache, on ext4 | A key written under a restored time, two files swapped, a key that was allowed before or came from `get` |
| A changing source | Appended, truncated, or rewritten under a restored time during the upload |
| Unchanged files | Every copy deleted, truncated or mostly zeroed; every tree deleted |
| SeaweedFS | 17 unusual keys; a broken, refused or truncated page with `--delete`; a misspelled prefix; cut bodies; SIGKILL; an object that changes or disappears; a key in a zip file above the temporary space |
| nginx | A file truncated or rewritten during its download, or within one second; a restart of nginx |
| URLs, from a mock | Cut bodies with and without ranges or a length, a change between two ranges, a redirect loop, a size of 2^63 - 1; 44 spellings of a list, none misread |
| Earlier bugs | 22 scripts on publishing, with two slow uplinks. Two waited for bytes on servers that a relayed upload may skip, and passed once they waited for those that it uses |

Not tried: HTTPS, network file systems, several disks in one server, and more than 465 MiB.

## Changed fault tests

| Test | Verdict |
|---|---|
| `TestSlowUplinkSendsNoByteTwice` | Stricter: 1.25 bytes for each, from 7.2 |
| `TestOnlyCheckedReceiptsCountAndBackupsAreMinimal` | Keeps every case, and adds them for a relayed batch. It counts servers, so it no longer notices a repeated offer to one |
| `TestInterruptedObjectResumesAtItsOffset`, `TestResumedObjectWithAWrongPrefixEarnsNoReceipt` | As strict. The removed check was of a removed parameter, and 409 replaces 400 |
| The two tests of a rewritten source | Weaker at first: they no longer covered a settled file whose times stay the same, which is the bug on tmpfs above. Its fix has a test |
| `TestPartitionsLeaveNoExtraHoldersAndBlockNoSave` | Unchanged, but it does not reach the relays: see above |
