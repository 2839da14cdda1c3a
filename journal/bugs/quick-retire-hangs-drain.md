# A quickly retired file blocked every drain

Found by the storage review's tester, a model: `storage-review/quick-retire-hangs-drain`. It is a regression of [the wait for receipts](drain-ignores-receipts.md).
After `publish probe && retire probe`, `drain` reported an unsaved publish for as long as the pin lasted.

**Cause.** To tell a new upload of a retired object from the one that was certified, the drain compared the pin's modification time with the header's time, in seconds.

**Fix.** A pin's name records the epoch of its upload: the server's, or the publisher's if that is later. The upload is new if that is at least the epoch of the retirement.
For a pin of an earlier release, the publisher's epoch follows from the last valid epoch. Those releases read only the name's first field, so they accept the new names.

**Rejected.** The last valid epoch alone: a publisher with an old checkpoint can upload after the retirement, and the receipt of a purged object lasts twice as long.

**Tests.** `TestDrainWaitsForARetiredObjectOnlyIfItWasUploadedAgain` asserted the comparison of times. It was rewritten with a real second upload at three clock offsets,
and fails with the old code. `TestDrainDatesAnUploadByThePublishersEpoch` fails if only the server's epoch is recorded.

**Script.** It passes. So does its control.

**Cost.** An offer that is repeated in a later epoch writes a second pin file.
