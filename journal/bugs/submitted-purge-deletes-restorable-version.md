# `change submit` purged a restorable version

**Found by** the third publish tester, a model. In format 1, the bytes of a drafted purge were published at another path and replaced. The submission deleted them with no warning.

**Cause.** [The check at submission](offline-purge-hides-kept-bytes.md) looked only for readable versions.

**Fix.** It refuses the purge if one of its contents became restorable after the draft. A warning would not do, since servers keep only readable bytes.
The draft's epoch follows from its last valid epoch, so a later draft that names the hash still passes.
A replacement between that check and the certificate is not seen: the rules of format 1 accept the purge.

**Test.** `TestSubmittedPurgeKeepsAVersionThatWasReplacedAfterTheDraft`, seen to fail.

**Cost.** In an archive that was created in format 1, the submission of a purge reads the whole manifest. Not timed.
