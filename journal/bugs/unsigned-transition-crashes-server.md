# An unsigned transition crashed a server

Found by the code reviewer, a model (`review/unsigned-transition-crashes-server`).

**Symptom.** A lagging server panicked on the voter index 99 of a transition that nobody had verified.

**Cause and fix.** As in [unsigned-transition-deletes-every-ledger.md](unsigned-transition-deletes-every-ledger.md). A panic in a peer handler, or in the comparison with an unknown peer, also fails only that call and is logged.
Other goroutines still end the process, since their state is unknown after a panic.

**Tests.** `TestUnsignedTransitionDoesNotMakeTheLedgerObsolete` and `TestPanicInAHandlerFailsOnlyItsCall`, both seen failing without their fix. **Cost.** None.

The script passes with and without `--control` (one run each).
