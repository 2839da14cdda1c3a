# Draining servers refused receipts that saves needed

Found by the storage and third review's testers, both models. `publish` failed while one of 3 operators drained both of its servers, or while one of 4 drained beside a full one.

**Cause.** A draining server decided by the membership alone whether saves can do without it.

**Fix.** It also accepts uploads while its audit snapshot shows some, but too few, other servers that do. Such a drain is not safe anyway.
That alone would let it sign after `drain` has said "safe to switch off". So the control route ends the exception durably before it reports a safe status,
and measures again if an upload was admitted during the measurement. Only `--cancel` undoes that. A drain without the record, as from an earlier release, counts as reported.

**Rejected.** A field in `holdings.state`: released servers refuse an unknown one.

**Tests.** `TestDrainOfAWholeOperatorStopsNoSave` and `TestDrainBesideAFullServerStopsNoSave` run processes, and were seen to fail without the exception.
The first replaces an expected failure that had two stores and no snapshot. The store's `drain_receipts_test.go` covers the end of the exception.
A reviewer, a model, found that file weaker than the expected failure, since it calls `SetReceiptNeeded` itself. `TestServersOfADrainingOperatorSignTheReceiptsThatSavesNeed`
has the two stores again, with their repairers, and requires a receipt from both. It was seen to fail when the repairer does not set the flag.

**Cost.** An abandoned upload that such a server signed delays its drain until the receipt expires. A server that was called safe acts as if it were off,
and saves still stop if every server drains or is full.
