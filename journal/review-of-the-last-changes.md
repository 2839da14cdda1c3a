# A review of the last changes

A model that wrote none of this code reviewed the commits that nobody had checked, as of cc41489a. The verdicts are model-labelled. It found no loss and no new wrong answer, and changed no product code.
A soak had the machine, so every experiment used package fixtures on three shared cores. None used server processes.

## Verdicts

| Change | Verdict | Evidence |
|---|---|---|
| ed2119cc, the merge's `--keep` | Right. Both new conditions only turn an addition into a copy under `recovered/` | In 300 random histories, a kept directory never changed and no lost version was missing. `TestMergeOfRandomHistoriesChangesNothingInAKeptDirectory` keeps 60 of them, and fails without the rule |
| 998c13ff, `Mirrormesh-Counted-Bytes` | Right. A false value adds at most the rest of one piece, as a cancelled request for it does | The changed test is stricter: it sums what a server counts. It fails without the field, and if later parts are counted |
| 3ef95e89, relays behind suspects | Right. A likely holder can still relay, and otherwise the read takes the ordinary lookup | Its test fails without the limit, with 3,000 of 3,000 relays |
| 3d0b51a5, false claims of a broadcast | Right. Only a voter's claim counts, and it changes only how a proposal is sent. The receiver's wait for a copy holds only the budget of the sender's operator | By review, and the author's test of a false claim |
| The same, a broadcaster that fails | Right | Cut off after 0, 2, 4, 6, 7 or 10 messages, its change was submitted to another voter, and certified in the next epoch. `TestChangeIsCertifiedOnceAfterItsBroadcasterIsCutOff` keeps two cases |
| 2914846d, the preferred voter | Right | Four mock servers with certified links, one run each: a change of 1.2 MB took 0.6 s, 3.5 s with that voter paused, and 0.2 s with its connections aborted. Each was certified once |
| The same, stripes | Right. An item counts each operator once, whichever stripe or job has its receipt | `TestStripedBatchOutlastsAKilledFeeder` |
| The same, no stage up to 2 GiB | Right, with [two costs](#no-stage-up-to-2-gib) | By review, and one upload in virtual time |
| 3da135be, two tests of the backlog | As strict, for [other inputs](#the-backlogs-tests) | Three mutations, all detected |
| 29457b51, no search while four claimants are unreachable | Right. Claimants that are not offline are still asked, and an outage ends the rule after 6 minutes. Three claimants alone cannot cause it | By review. The changed test has all its earlier cases and two more |
| ca1fe05a, a resumed server keeps its plan | Right with every policy that a command creates. The wait ends within the 2 minutes of a repair's deadline | By review |

The last one has a trap. Polls are an eighth of `RepairStartTimeout` apart. From 160 s to 16 minutes, each would count as a pause, and the server would never plan again. That value is 15 s, and no command raises it.

### No stage up to 2 GiB

- **All or nothing:** such a command is one publication, as a smaller one is.
- **Memory:** the limits on operations and their encoding are unchanged, and content is streamed. Mock uploads of 512 MiB and 2 GiB, in files of 8 MiB, took heaps of 11 and 14 MiB.
  The second outlasted its first receipts, renewed them, and sent each byte once.
- **Resumption:** holders keep uncertified uploads for 17 hours. After a longer interruption the command sends everything again, while a stage kept its certified batches.
- **Progress:** none is shown before the certificate, which now covers four times as many bytes.

No command of 1 to 2 GiB was interrupted between real processes.

### The backlog's tests

Both fail with their former inputs, for reasons that the commit intends.

| Test | With the former input | Mutation that the new one detects |
|---|---|---|
| `TestFullLinkGetsNoFurtherConnection` | Only 14 requests run, and a full link may always have 32 | No check of a full link |
| `TestLastSmallPartDoesNotWaitForRunningRequests` | The near holder is full before the fourth piece, so the small part waits behind that piece | Gathering until the requests end; no gathering |

## New known issues

| Test, without its prefix | What stands in |
|---|---|
| `MergeForgetsARetiredAddition`, `MergeAddsToARepublishedDirectory` | The manifest after a merge, for the HTTP answer |
| `DiskMarkedBeforeARotationIsAcceptedByAnotherServer` | A key that is no member, for the former key |
| `FailedPartHidesWrongBytesOfALaterOne` | A mock mirror. Reporting each part's error makes the assertion hold |
| `FailedLookupForgetsAWithdrawnSample` | One step of an audit, with a ledger that fails |
| `JobsWithFullWindowsWaitForEachOther` | The test chooses the sources, not a publisher. The deadlock had only been inferred: the feeder sent 20 MB instead of 11. With four times the window it sends exactly 11 |
| `ReadJustBeforeCatchUpIsRefused` | The catalog's error, for the 503. The manual states that refusal, and another test asserts it |
| `UploadReportsNoProgressBeforeItsCertificate` | The library's callback, for the progress line |

Five other observations have [no test](known-issues.md#open-without-a-test).
