# An unsigned transition deleted every ledger

Found by the code reviewer, a model (`review/unsigned-transition-deletes-every-ledger`).

**Symptom.** A key outside the membership sent a chain in two parts, the first with an unsigned transition. All 4 servers took it for a fork and deleted their ledgers.

**Cause.** `Checkpoint.Advance` skipped transitions outside its range and returned only a checkpoint. Its callers kept the input, and three of them repeated the skip rule, each for another range.

**Fix.** `Checkpoint.VerifyChain` returns the certificates that it has verified, and catch-up, the import, the client and the archive file use only those. Each part is verified before the next is
requested, and a chain has at most 64 parts. Setting a ledger aside ([read-error-deletes-only-ledger.md](read-error-deletes-only-ledger.md)) is a second defence.

**Rejected.** Refusing every chain with a skipped transition: a verifier that is ahead of the sender gets such chains honestly, and files that released programs accept would have become invalid.
The rule of acceptance is unchanged, so other verifiers need no change.

**The anchor.** It still moves to a lower epoch in one case: a verified certificate of the ledger's own voters contradicts the ledger, so the anchor is on the fork. A fork can be longer than the archive,
so "never lower" would keep it there for good. In the other case of leaving a branch, the proven epoch is after the ledger's.

**Test.** `TestUnsignedTransitionDoesNotMakeTheLedgerObsolete`, seen failing before the fix. **Cost.** None measured.

The script passes with and without `--control` (one run each).
