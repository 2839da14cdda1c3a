# A lost history's certificate made a mirror delete that history without a report

**Found by** the fourth core tester, a model, on real processes. A mirror left a lost history, and fetched the certificate of its last epoch from a mirror that was still on it. It deleted the abandoned ledger, and served that header from then on.

**Cause.** The certificate of a skipped epoch needed only the voters' signatures, which a lost history has too. An equal header then counted as proof that nothing was lost.

**Fix,** by the publishing fixer, a model. A server takes such a certificate only from a peer whose newest header it has, or whose later epoch is not dated before its own. That statement is unsigned, so an abandoned ledger is also deleted only if the archive has every change of its files.

**Test,** seen to fail: `TestNoCertificateIsFetchedFromALostHistory` and `TestAbandonedLedgerIsReportedDespiteAStoredCertificateOfIt`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** One more request for each fetched certificate, and one scan of an abandoned ledger before its deletion. A peer that lags within the skipped epochs supplies none until it has caught up.
