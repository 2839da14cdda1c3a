# The wrong answers that stay, and why

A model went through the open wrong answers, and looked for a fix of each. It [narrowed one](bugs/import-saves-json-error.md). The verdicts are model-labelled. Test names omit `TestKnownIssue`.

## No server can tell the two cases apart

| Test | Two executions that need different answers | What would separate them |
|---|---|---|
| `PausedMachineKeepsItsCertificate` | A read arrives 1 ms after the previous one, or after a pause of 20 s that stopped both of the guest's clocks. Its memory, its clocks and the request are equal, and the read may be its first input | A round trip to a quorum for every read. A peer's time only narrows the 3 s, since the read can precede it. The product's own clients check with their clocks |
| `RequestsWithoutAnEntityTagContinueALostVersion` | `curl -C` continues the live version, or a lost one, with the same range and no validator. `curl -z` has the date that both have. No running server need know the lost version | Refusing both on every path of a recovered archive, for good |
| `ErrorDocumentWithAFittingTypeIsImported` | `a.json` is `{"error": "sign in"}`, or its server says so with status 200 | The hashes in the list of URLs |
| `CheckMissesDecayOutsideItsSample` | The unread bytes are intact, or not | Reading them, which `--restore` does, [at 15 to 30 times the time](bugs/publish-calls-damaged-file-unchanged.md) for a file in the page cache |
| `HedgeOfAnUnservedRequestIsNotCounted` | The silent mirror has counted the request, or not | [A record of every read](history-and-reports.md#counts-that-are-lost) |
| `PastCountDependsOnTheLogsThatAnswer` | Logs disagree about a count. If the result were the same for every subset that answers, it would equal that of each single log, so it could not depend on any | Agreement on each event, which the history avoids so that it works without a quorum |
| `UploadOfADamagedPinIsNeverDeleted` | An object that neither the ledger nor a pin names is a failed upload, a discarded stage that a rebuilt ledger has forgotten, or the only copy of a save beside a restored data directory | Nothing that is stored. Keeping it costs space, and deleting it could lose a file |

## s5cmd

`s5cmd sync --delete` empties its copy after a failed listing: `S5cmdDeletesItsCopyAfterAFailedListing`. Its source stops a sync for the codes `AccessDenied` and `NoSuchBucket`, so the server could send one of those.
s5cmd 2.3.0 ran against a mock on loopback, with 20 local files, on a loaded machine:

| The listing gets | Runs that kept the files, without a delay | With the answer 100 ms later |
|---|---|---|
| 410 `Gone`, as today | 0 of 40 | |
| 410 `AccessDenied` | 40 of 40 | 0 of 20 |
| 503 `AccessDenied`, with one retry | 0 of 40 | 0 of 20 |
| 403 `AccessDenied` | | 0 of 20 |
| 404 `NoSuchBucket` | | 3 of 20 |
| 410 `Gone`, with `--exit-on-error` | 40 of 40 | 5 of 20 |

The first column looked like a fix, and would have passed a test on loopback. The stop races with the deletions, and loses at the delay of a real network. A false code would thus only change the exit status, so it was rejected.

## Not attempted

`ImportDatesATwiceStagedObjectEarlier`: the index keeps only a count and the highest epoch of an object's staged operations. Lowering that epoch when one is removed needs an index from objects to operations, which every batch would write.

## They need a certified rule

| Test | The rule |
|---|---|
| `VotersAcceptContradictoryNestedTags` | Voters refuse a tag whose name a directory above or below has, unless the lower directory has the same files in both epochs. Letting readers prefer the outer tag instead would change what an existing tag selects |
| `MergeCannotNameAConfirmedFile` | After a recovery, the table keeps each confirmed range with its last epoch, beyond the life of its fence. [The options](bugs/merge-ends-confirmed-file.md) |
| `MergeForgetsARetiredAddition` | An operation that adds an entry that is retired from its start, and needs no receipt |
| `ContentThatWasOnlyStagedCannotBePurged` | A purge of an ID that no entry has, after which voters refuse its earlier receipts and staged operations |
