# One read error ended HTTPS with ACME

Found by the third operations tester, a model (`operations3/acme-read-error-ends-https`).

**Symptom.** One read of the certificate failed while a reload restarted the services. Every handshake failed until the next restart.

**Cause.** Each start of the services has an empty CertMagic cache. `ManageAsync` reads the files once and only logs an error, and maintenance covers only cached certificates.

**Fix.** `fillCache` repeats `ManageSync`, after 10 s at first and an hour at most. `Source.Resume` supplies the previous certificate until the cache has one.
`ManageSync` prompts on standard input if `acme_email` is empty, which my first version missed. `nonInteractiveIssuer` prevents that.

**Rejected.** One cache for the whole process: it would write into the data directory while its volume is unmounted.

**Test.** `TestACMECertificateSurvivesAReadError` was seen failing without the fix. The script passes against a local pebble, with and without `--control`.

**Cost.** A file that returns `EIO` for 2.5 s counts as damaged, and costs one order. A renewal at a start does not name the certificate that it replaces. A periodic one still does.
