# One write error stopped ACME renewal

Found by the third operations tester, a model (`operations3/acme-write-error-stops-renewal`).

**Symptom.** One `ENOSPC` during a renewal deleted the private key, and the certificate then expired.

**Cause.** CertMagic rolls back by deleting the files that it has overwritten. A renewal at a start then retries for 30 days, loads the deleted key each time, and blocks the periodic renewal, which would order anew.

**Fix.** A start makes one attempt, and leaves the retries to the periodic renewal, the first after 10 s. The [previous key](interrupted-acme-renewal-ends-https.md) also outlasts the rollback.
If the last of the three writes fails, the rollback deletes the stored certificate too. The one in memory stays in use until the next order.

**Test.** `TestACMERenewalIsRetriedAfterAWriteError` fails each write in turn, and was seen failing without the fix. The script passes against a local pebble, with and without `--control`.

**Cost.** After two failed attempts at a start, the next waits for the check every 10 minutes.
