# A damaged ACME account without an address blocked every order

**Found by** the storage tester, a model: `storage-review3/acme-damaged-default-account-blocks-orders`.

**Cause.** The file counted as absent, but its directory was still listed. CertMagic registered that name, `default`, as an email address.

**Fix.** The listing omits that directory unless both files are valid, at the cost of reading them.

**Test.** `TestDefaultACMEAccountIsListedOnlyIfIntact` failed without the fix.
