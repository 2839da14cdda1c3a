# `drain` ignored receipts and restorable versions

Found by the operator tester, a model: `operator/drain-ignores-receipts`. A server with 25 receipted, uncertified files was safe to switch off. `publish` then saved them, on no remaining disk.

**Cause.** `MeasureDrain` visited only live objects.

**Fix.** It walks the stored objects, and needs each one that an unexpired pin names and that is not live, unless it was retired after that upload. It reads
the pins first, so an object that is certified meanwhile is seen as live. An upload that outlasts the start of a drain gets no receipt.
Restorable versions of format 1 are needed too (a lead that a test confirmed), and the command then fails and names `restore-versions`.

**Rejected.** Having voters ignore a draining server's receipts: the drain flag is not certified, so it needs a new format.

**Tests**, each seen to fail at 420af68: `TestDrainWaitsForReceiptedUploads`, `TestDrainWaitsForARetiredObjectOnlyIfItWasUploadedAgain`,
`TestUploadThatOutlastsTheStartOfADrainGetsNoReceipt`, `TestDrainWaitsForRestorableVersions`.

**Script.** It passes: the remaining server has 40 of 40 files. The control passes.

**Cost.** After an abandoned publish, a drain waits until the receipts expire: 17 hours in an idle archive, and twice that at most. `server remove` voids them at once.
