# `get` returned replaced and retired bytes beside six current servers

Found by the tester of the known limits, a model (`known/stale-answers-beside-one-cut-off-server`). Up to a quarter of new readers got an old version, and
the cut-off server answered 410 for a live path (J14, J15).

**Cause.** The client took a live file from the first server, and no answer said whether that server could confirm its epoch. Only "not found" was
converted to 503.

**Fix.** A new client's lookup requires a confirmation, and it asks other servers if it gets none. Later reads are marked by a server without a recent
one. 410 needs a confirmation. The variant `--plain` still fails: [confirmation.md](../confirmation.md) says why it must.

**Test.** `TestNewReaderPrefersAConfirmedAnswerToAnIsolatedServer`, `TestIsolatedHolderDoesNotConfirmACachedPath`,
`TestIsolatedServerReportsOnlyTheAbsenceThatItKnows`. They failed on 420af68.

**Script.** Passes: 0 wrong answers among 200 new clients, and no 410. It also passes with `--control`.

**Cost.** See [confirmation.md](../confirmation.md).
