# A server that answers in 6 s was mostly unverified

Found by the trust tester, a model (`trust/slow-server-mostly-unverified`). With 0.6 s for each object read, a server was unverified in 137 of 180 samples.

**Cause.** The timeout followed only the count of failures in a row, so each pass reset it to 5 s. Each timeout cancelled a pass, and was forwarded to
the other auditors. They merged the samples into challenges of 32, which had the timeout of 10. Public reads had the same fault.

**Fix.** An auditor keeps an estimate of the time for one sample and for one public read, and waits three times the expected time, at most 30 s.
When 32 samples would reach that limit, it sends 10 at a time, so any server that can pass a routine challenge can pass a recovery.

Rejected: always waiting 30 s, or keeping a pass until then. Either delays the verdict on every hung server and stalling dropper by 25 s at each of two steps.

**Tests.** `TestSlowServerStaysVerified` (0.6 s and 1.2 s a sample) and `TestServerWithSlowPublicReadsStaysVerified`, seen to fail without the fix.
Script: 0 of 180 samples from second 60, and 0 with `--control`.

**Cost.** A cheat that always answers slowly gets that longer wait before its stall is a failure. A server that suddenly becomes slow is still
unverified until its auditors have one measurement. The 13 unverified servers among 600 under load, which may have this cause, were not measured again.
