# One mirror's list gave another server its URL

**Found by** the clients tester, a model, as a lead from the code. It is a remainder of [an earlier bug](one-mirror-chooses-citation-url.md).

**Cause.** An entry that most lists omit became unverified, but kept its URL. By reading, that mirror could then answer the check for a lost file as two operators, or enter the file of `operator invite`.

**Fix.** Such an entry gets its signed URL, or is dropped if it has no attestation. If no attestation can be fetched at all, the lists decide as before.

**Test.** `TestOneListCannotSupplyTheURLOfAServerWithoutAnAttestation` failed without the fix. It shows the forged URL, and not those consequences.

**Cost.** One fetch of the attestations while most lists omit a server, as just after it has joined.
