# One long region name made every holder refuse the client

**Found by** the proofs tester, a model: `proofs/long-region-fails-reads`. 7 of 10 runs of `get -r`, and 3 of 3 gateway reads, failed with HTTP 431.

**Cause.** Hints were stored unchecked, and the reader's region is in the URL of every object request.

**Fix.** `protocol.ParseAnswer` omits what no membership or attestation could hold: invalid region names, more than 32 of them, URLs above 512 bytes, and links above the maximum.
A full region table evicts its oldest entry, and each holder map replaces the regions and links of its servers, so false values do not last.
A reported wait is at most an hour, since a larger one could overflow a prediction. `docs/design/reads.md` lists every unsigned field with its bound.

**Rejected.** Refusing the whole answer: its proof is still good. Accepting only certified regions: a read does not fetch the membership.

**Tests.** `TestLongRegionIsNeitherSentNorSaved`, `TestParseAnswerBoundsEveryHint`, `TestFalseRegionsDoNotKeepATrueOneOutOfTheTable` and `TestReportedWaitIsBounded` failed before the fix.

**Script.** No read fails. The control passes.

**Cost.** One pattern match for each distinct region of an answer. Not measured.
