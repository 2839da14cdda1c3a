# A padded chain made invalid files

Found by the proofs tester, a model (`proofs/padded-chain-invalidates-files`).

**Symptom.** One mirror padded its chain, and `publish --certificate` and `operator invite` wrote 81 MB files that did not load.

**Cause and fix.** The client encoded the chain as received. It keeps only what it has verified, part by part: see [unsigned-transition-deletes-every-ledger.md](unsigned-transition-deletes-every-ledger.md).

**Test.** `TestArchiveFileHasOnlyVerifiedTransitions`, seen failing without the fix (32,134 bytes for 1,330). **Cost.** None.

The script passes with and without `--control` (one run each).
