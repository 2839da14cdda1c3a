# Independent test of views and clients

The tester is a model that had not written [these fixes](one-view-for-each-request.md). It ran the programs as separate processes in network namespaces, on a loaded machine, beside those of b6a80594.

## Finds

All three are fixed, and no other tester has read those fixes.

- [A mirror that was behind refused numbered ZIPs and listings](bugs/lagging-mirror-refused-numbered-zip.md), a regression.
- [A mirror forgot a later epoch when its certificate expired](bugs/lagging-mirror-forgot-later-epoch.md).
- [Earlier mirrors refused an unconfirmed redirect](bugs/earlier-mirror-refused-unconfirmed-redirect.md), a regression.

## What held

| Run | Result |
|---|---|
| Recorded load before these fixes: 7 servers, 17 kills, pauses, partitions, full disks and restarts | No rule violated in 92,294 HTTP requests, 3,257 commands and 6,461 operations on mounts |
| The same after them: 6 servers, up to 3 faults at once, with wiped and restored disks | None in 79,921, 3,225 and 6,016 |
| The same with 2 of 5 servers at b6a80594 | 60,848 requests violated one rule: a ZIP's bytes differ between the releases, as intended. Its members were the same |
| 23 requests on a mirror, a gateway and the stable address: healthy, without a quorum, without servers | None fails that b6a80594 answered, with one release throughout |
| A connected mirror with a full disk, beside 125 publishes | No failed or marked answer in about 3,800 reads |
| `get -r` directly and behind a site cache, during a restart of all, a pause of all, a retirement and a lost quorum | The same outcomes |
| 23 scripts of the fixed bugs, after these fixes | All pass |

## Changed tests

| Test | Verdict |
|---|---|
| The three of the catalog that asserted a marked live path | They assert the new rule, and keep the mark for a numbered epoch. They did not notice that a numbered listing waited |
| `TestEarlierRetirementWithdrawsNoRepublishedFile`, `TestSnapshotShowsTheNearestTag` | As strict: only their set-up has changed |
| `TestReadsWithoutACertificateSendNoMoreThanInAHealthyMesh` | Weaker by at most 8 requests, for a new client without a certificate. That is the search, which the fix requires. The warm cases are unchanged |
| The GET cases of `TestHalfClosedClientNeverGetsTheEmptyAnswerOfACanceledHandler` | Stricter: the replacement requires the whole response. The remaining POST case fails without the guard. The replacement hung if the handler was canceled, and now fails |
| The limit on a README's lists, in `test/mesh/limits_test.go` | As strict: each of the two terms has a case at the limit and one past it. Read, not run |

## Leads

- Not run: a lying hint of a later epoch, for which the test network has no cheat. By reading, it delays each poll for up to 5 s, so a mirror with a full disk may answer 503.
- Read: the data set page of a numbered epoch waits for the newest one, so it is 503 while the header is missing, where b6a80594 marked it.
- Read: a confirmed ZIP that has begun is cut if the mirror falls behind and then lacks a page of the later epoch.
- Seen at b6a80594 too: a dead site cache delays the first request by about 3 s.
- Recoveries ran only in three of the scripts, not under load.
