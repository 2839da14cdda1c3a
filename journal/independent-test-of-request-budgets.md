# Independent test of the request budgets

The tester is a model, and did not write [the budgets](request-budgets.md). It ran the real programs of 41c2138b as separate processes, on a loaded machine, so timings are rough.

## Finds

All are fixed. The tester wrote these fixes, and nobody else has tested them.

| Find | In b6a80594 |
|---|---|
| [Connections that send nothing displaced uploads from the reserve](bugs/idle-connections-stop-saves.md) | It had no reserve |
| [Under a receive cap, one download refused every other reader](bugs/receive-cap-refuses-second-reader.md) | Served |
| [A half-closed reader was cut if its response began late](bugs/half-closed-reader-is-cut.md) | Served over HTTP/1.1 |

## What held

- The 12 scripts of the fixed bugs. After the tester's fixes, 13 scripts of the same code passed, 8 of them older ones.
- 150 concurrent clients of one address made 300 requests to each of seven routes, through nginx to a mirror and to a gateway. All were answered correctly. `rclone copy` over HTTP and S3, and 20 saves beside them, succeeded.
- With three of eight servers paused, 1,200 clients stalled on each of four routes. A mirror, a gateway and the stable address, with 4,096 descriptors and 1 GiB, peaked at 1,927 descriptors and 393 MiB, and answered afterwards. This ran with the tester's fixes.
- A mirror with a full table stayed verified beside 100 new idle connections a second.
- 18 read requests and the challenge returned no byte of a staged file, before and after its stage was discarded. The requests went to a mirror, a gateway and the stable address.
- One address that asked for 16 ZIPs of 100,000 files at a time delayed another's small ZIP by up to 6.2 s.

## Replaced tests

| Test | Verdict |
|---|---|
| `TestScanIsRefusedWhileAnotherRunsOrTheBudgetIsSpent` | As strict. It now uses the real share, and checks the error |
| `TestSearchWaitsForItsShareOfTheCPU` | As strict, with the same limits |
| `TestRepeatedPurgeCoversBytesThatWerePublishedAgain` | As strict. The old first step asserted the bug |
| `TestDownloadsAndUploadsShareTheCap` | As strict, and covers two lanes |

The tester changed one test itself. The two GET cases of `TestHalfClosedClientNeverGetsTheEmptyAnswerOfACanceledHandler` accepted a closed connection, which was the bug.
`TestHalfClosedClientGetsResponsesThatBeginLate` has the same routes, and requires the whole response. That change has had no independent review.

## Leads

- Seen: the rendering of a search now counts toward its share of the CPU. After the burst, `/datasets` fell from about 300 to 60 pages a second, with no refusal.
- Seen: after the burst, the address with 16 large ZIPs at a time got 503 for most of its own requests.
- Read: a scan is charged only when it releases its slot, so four ZIPs of a million files could refuse all others for some seconds.
- Read: about 1,300 stalled ZIPs from as many addresses fill their budget, and none yields to a new one.
- Read: a signed response that reports a loss also has the chunks of its other samples, which may be staged. Whether a reader can get one was not traced.
- Not run: long round trips and packet loss, since the kernel had no `netem`, and floods over TLS.
