# A mirror with a round trip over 1 s answered 503 for each epoch that it had skipped

**Found by** the second recovery reviewer, a model, on real processes. A regression of db79d18.

**Cause.** The request for the certificate and the check of the peer's history shared one timeout of 2 s.

**Fix,** by the last saving fixer, a model. Each has its own.

**Test,** seen to fail: `TestSkippedCertificateIsFetchedOverASlowLink`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** A slow peer can delay the answer by 4 s instead of 2 s.
