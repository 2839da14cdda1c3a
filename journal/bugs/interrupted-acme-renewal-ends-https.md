# A crash during an ACME renewal ended HTTPS

Found by the third operations tester, a model (`operations3/interrupted-acme-renewal-ends-https`).

**Symptom.** The server was killed between storing the new key and the new certificate. Every handshake failed, also after restarts. So it did with an empty certificate file.

**Cause.** CertMagic replaces only what is absent. By reading, a damaged account or lock file likewise stopped every order.

**Fix.** `validatingStorage` copies the key to `HOST.key.previous` before replacing it, and loads whichever matches the certificate. A crash therefore needs no authority.
It reports a certificate, key or account that does not parse or match as absent, and removes a lock file that does not parse.

**Rejected.** `ReusePrivateKeys`: it ends key rotation, and repairs no damage.

**Tests.** `TestACMECertificateSurvivesACrashOrIsReplacedIfDamaged` and `TestDamagedACMEAccountIsReportedAsAbsent` were seen failing without the fix.
The script passes against a local pebble, with and without `--control`.

**Cost.** One more write for each renewal. The previous private key stays on disk until the next one.
