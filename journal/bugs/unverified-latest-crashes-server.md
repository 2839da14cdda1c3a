# Unverified commits crashed a server

Found by the peer tester, a model (`peers/unverified-latest-crashes-server`).

**Symptom.** The last part of a chain repeated the previous header with a commit of voter 99, and the server panicked.

**Cause.** A latest certificate at the checkpoint's epoch had only its header compared. **Fix.** A part without progress adds nothing to the verified chain: see [unsigned-transition-deletes-every-ledger.md](unsigned-transition-deletes-every-ledger.md).

**Test.** `TestUnverifiedCommitsOfTheLastPartAreDropped`, seen panicking before the fix. **Cost.** None.

The script passes with and without `--control` (one run each).
