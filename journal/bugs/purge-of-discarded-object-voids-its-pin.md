# A purge by ID could delete bytes whose receipt still counted

**Found by** a model that read the code. No command drafts such a purge from format 2 on, but voters accept it.

**Cause.** Holders voided the pins of a purged object that was only ever staged. Voters refuse earlier receipts only for objects of the manifest, so a file could be certified without its bytes.

**Fix.** Such an object is deleted when its pin expires, as in format 1.

**Test.** `TestPurgeOfADiscardedObjectKeepsItsValidReceipt`.

**Cost.** Those bytes stay for up to 1,000 epochs longer.
