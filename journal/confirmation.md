# Confirming the newest epoch

Testers, who are models, showed that a cut-off server could make `publish` succeed without effect, `ls` report a saved directory as absent, and
`get -r --delete` empty a correct copy. Only the lookup of one missing file asked the voters. The design (since replaced by [freshness certificates](freshness-certificates.md)) has the rules.

## What a server's confirmation means

It used to mean that n - q + 1 voters had answered, and that a wait for their proposal had ended, with or without the epoch. It is now that as many have
answered that they hold no lock on the next epoch. Counting recent proposals too would turn every 404 into 503 for 10 s after a publish
that lacks a quorum. Refusing to confirm whenever one voter reports a lock would let one liar stop every miss, so the server asks all voters instead.

## How a client learns it

| Option | Result |
|---|---|
| A new key in the query or the answer | Released programs refuse unknown keys |
| Every query with "refresh" is confirmed or 503 | Released clients could not list without a quorum |
| **"Refresh" with an epoch after any** | Chosen. 420af68 already confirms such a query or answers 503, so it works in a mixed mesh |

After that 503 the client asks the same server for what it knows, marks the answer, and goes on asking others. `Refresh` returns an error in that
case, so a caller that was written for the old meaning fails safely. Readers opt in with `FindNewestEpoch`.

## Live files

| Option | Result |
|---|---|
| A poll for every read | A round trip to a third of the voters on each of 20,000 reads a second. Not built |
| A lease for every read | By calculation 100,000 calls a second at 600 servers, and every replacement waits up to 0.4 s. Not built |
| **A poll for a client's first lookup and for listings; otherwise one of the last 2 s** | Chosen. At 150 voters that is 3.5 s, and by calculation 140 calls a second to each voter |

## What stays stale

A server that reaches no voter sees the same in two worlds: it is cut off and the others have replaced a file, or the others are down and nothing has changed.
In the second, reads must succeed, since they need no quorum. Any rule that depends only on what the server sees therefore serves the old file in the first too.
A lease that expires would end that, and with it all reads whenever two thirds of the voters are down. A plain client has no second server to ask.
So the response is marked, and `known/stale-answers-beside-one-cut-off-server --plain` still fails.

| Admitted limit | State |
|---|---|
| J12, a false 404 for a new file | Fixed for signers that lack the certificate. Open for a voter that denies its commit: n - q + 1 + f answers would be a quorum, which a miss should not need |
| J13, a listing without a new file | Fixed: every listing of the newest epoch is confirmed |
| J14, an old version or a false 410 | Fixed for 410, and for honest servers except as above and for about 2 s. Open for a liar that answers the one lookup of a live file, up to 3 minutes |
| J15, retired bytes | As J14. Unconfirmed answers no longer count in a poll |

## The project's checker

It gave each path one writer, and let every client reach every server. Three new rules judge concurrent writers and readers of two paths, half of which reach
one server. With 4 servers and one cut off for 70 s of 100, in one run each:

| Rule | 420af68, violations | This release |
|---|---|---|
| A successful write is in effect | 1 | None in 43 cases |
| An absence is confirmed | 15 | None in 96 |
| An old answer is marked unconfirmed | 7 | None in 81 |

The rows of the table on `--delete` and unknown epochs have package tests, but no rule.

## Cost

Seven servers on one shared, loaded machine, with a new cache for each command. Each cell has the median in ms of 9 requests (3 for a miss and after idling), for three
alternating runs. `--wide-area` draws new distances for each run, so the spread between runs is larger than most differences. The saves include the
other fixes to `publish`.

| Request | Loopback, 420af68 | Loopback, new | Wide area, 420af68 | Wide area, new |
|---|---|---|---|---|
| `get` | 28, 24, 26 | 29, 25, 41 | 213, 208, 263 | 205, 218, 221 |
| `get --epoch` | 27, 26, 28 | 28, 23, 53 | 200, 341, 292 | 391, 364, 390 |
| `ls` | 34, 27, 32 | 30, 27, 50 | 414, 475, 489 | 456, 478, 472 |
| `get` of a missing path | 27, 29, 30 | 28, 26, 73 | 548, 527, 563 | 411, 436, 427 |
| `publish` of a new file | 79, 91, 87 | 69, 101, 115 | 844, 1,186, 1,187 | 896, 1,021, 993 |
| `publish`, unchanged | 48, 40, 47 | 43, 49, 65 | 616, 680, 653 | 707, 784, 661 |
| Plain `GET`, extra time after 3.5 s idle | 1, 0, 0 | 2, 1, 0 | 2, 0, -1 | 2, 186, 123 |
| `get` with 5 of 7 killed, the first one | 3,082, 3,078, 3,075 | 3,115, 3,087, 3,109 | 3,542, 3,566, 3,677 | 3,678, 4,260, 4,628 |
| The same, the next 5 | 33, 28, 23 | 35, 22, 26 | 411, 479, 340 | 592, 735, 1,649 |

A new client with servers of 420af68, and the reverse, gave the same exit codes in one loopback run each. Nothing was measured with more than 7 voters, or at a high rate of reads.

## The history tester's load

Its five runs were made on 228ce0e, on a machine with a load average of up to 180. No rule on stale absences, unchanged files or listings was violated, but only one run was clean.

| Run | Violations |
|---|---|
| 1, partitions | 1 of 1,646: `publish` exited 1 with "the changes are saved", because another writer changed the directory meanwhile |
| 2, outages and disks | 1 of 295: "replacements and deletions share one epoch". The tester says that this rule also fires without a defect; the case was not examined |
| 3, overlapping faults | 5 polls showed `duplicate_key` for an honest server that had restarted twice in 9 s, the second time in a partition. The cause is unknown |
| 4, twelve writers | 4 of 2,336, as in run 1 |
| 5, thirty servers | None |

An earlier round, on bf55575, had violations by `retire` that have since been fixed, two commands that ended by SIGHUP, probably from the shell that
started the load, and 7 Metalink requests that a gateway answered with 503 in a partial partition of run 5.
