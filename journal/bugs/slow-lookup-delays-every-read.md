# One slow lookup delayed every read

Found by a model, from the code.

**Symptom.** After the freshness certificate had expired, all reads of a client waited for the first one's lookup. If servers were slow to answer that one, as for a hash that an epoch is changing, all took as long.

**Cause.** That lookup was also the only query for the next certificate.

**Fix.** It still asks for one, so a single read needs one request. Concurrent reads share a second query, for the certificate alone, and continue after whichever brings it.

**Test.** `TestSlowLookupOfAHashDelaysNoOtherReadAfterTheCertificateHasExpired`: 2 s without the fix.

**Cost.** One more query, and its hedges, when concurrent reads find no certificate.
