# Commands with a server's former ID misreported or added a server

Found by the third operations tester, a model, as leads.

**Symptom.** After `server rotate-key`, a removal that was signed earlier reported "Certified" although the server stayed active. A second rotation with the former ID added a second server, and left the first new key valid.

**Cause.** A rotation removes one key and adds another. Both commands looked only at the removed key.

**Fix.** They exit 1 and name the current ID if a later server of that operator and name is active. Repeating the same rotation still succeeds.
The manual's rotations replace a key file only after exit code 0, and `MirrormeshRemoved` alerts on a server that still runs with its former key.

**Test.** `TestARotatedKeyLosesItsPowerAndTheNewOneHasIt`, on real processes, was seen failing without the check, also by another model.

**Cost.** Submitting a certified removal again exits 1 once another server has taken that name.
