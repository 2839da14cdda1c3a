# Regressions of format 4

A model that wrote none of the redesign ran the 153 reproduction scripts of earlier bugs against it, on real processes. It ran each script that did not pass
against 29ef398 too, and with a set-up adapted to format 4 where that had changed. The machine was shared, so no time below is a benchmark.

## `get` returned retired bytes beside six current servers

With one of 7 servers cut off, 12 of 100 new commands got a replaced version and 16 of 100 a retired one, with a warning and exit code 0. 29ef398 gave none.
The redesign had [accepted this](reads-under-freshness-certificates.md), so that a read without a certificate sends no more requests than one with it.
For a new client the two aims exclude each other: its healthy read is one request, and that may go to the server that is cut off.

| Option | Verdict |
|---|---|
| The warning alone | A script sees only the exit code. Rejected |
| Every client searches | Up to 9 more requests for each new client of a mesh without a quorum, which includes one that restarts. Not built |
| A server says that it reaches at most f voters, and only then the client searches | The fewest requests, but a new field, and it still adds requests in a partition. Not built |
| **`Options.SearchesBeforeMark`, which the program sets** | 0 of 200 wrong answers. One search for each outage, and the bytes are kept if it fails |

The price: without a quorum, each `get` sends that search, and waits up to 2 s for silent servers. That was not measured under load, and the load tests use the library's default.
That default still returns the marked file. `TestGetPassesAServerThatIsCutOff` fails without the option.

## `server rotate-key` failed after it had succeeded

With one of 4 voters down, the change was certified, and the command then waited 45 s for a quorum of the new voters, and exited 5. That quorum needs the new key,
which the manual installs only after exit code 0. So following the manual stopped saving.

Acknowledgements add nothing to a change of voters: a quorum of the former ones stopped signing when it locked the change. The command now sleeps 4 s from the certificate.
The model of deadlines has that rule, and `TestKeyRotationOfAVoterSucceedsWhileAnotherIsDown` fails without it.

## A voter denied a saved file for as long as it was cut off

Two scripts failed their set-up, because `publish` now fails while one of up to three voters does not acknowledge. With `--no-wait` both showed their old bug:
a voter that had sent its commit and missed the certificate answered an unmarked 404, for all of the 12 and 30 s that they watch. Its own statement is a certificate, and locks stopped no statement.

That rule protects reads from a lying proposer, and with up to three voters none may lie. There a statement for an earlier epoch now ends within 4 s of the lock.
Refusing at once would mark reads during every save. The price is marked answers while a lock stays without its certificate for over 3 s, as when a voter dies in that step.
`TestSoleSignerStopsDenyingTheEpochOfItsLock` fails without the rule.

By reading only: with 5, 6, 8 or 9 voters and so on, 2f + 1 are fewer than a quorum. If that many are cut off together just after their commits, they still deny a `--no-wait` change until the partition ends.

## The other scripts that did not pass

| Scripts | Cause | Check |
|---|---|---|
| A backup behind the archive file | An empty anchor no longer continues an archive | Passes with `recover` |
| A retired version of format 1 that is never deleted | `retire` needs `admin upgrade` first | Passes if 29ef398 does those steps |
| Zarr's fill value for a retired chunk | `retire` refuses a part of a store | Still shows with `--allow-partial-zarr`, since s3fs sends no request |
| Vote claims, a drain without a quorum, holders at their cap | Their fixes refuse or repair the set-up | They fail it in the same way at 29ef398 |

Two earlier finds in staging no longer show, with 60,000 files. An interrupted `publish` left no stage behind after a repetition with another first file or other flags.
After a purge no staged copy remained, and the repeated command named the purge and exited 1.
