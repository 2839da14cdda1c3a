# Before format 3, a repeated `operator rotate-key` still failed

Found by the second operations tester, a model (`operations2/repeated-rotation-fails-in-format-2`).

**Symptom.** The repetition exited 1 with "use a new key", although that key was the only valid one.

**Cause.** The [earlier fix](repeated-rotation-reports-failure.md) looked for a former key, which only format 3 records.

**Fix.** Before format 3, the command reports "Certified" if the operator has the key and a revision above 0.
**Rejected.** Dropping the condition: an operator that never changed cannot have rotated its key.

**Test.** `TestRotationIsRepeatedWithoutAFormerKeyOnlyBeforeFormat3`, seen failing without the fix.

**Cost.** Before format 3, an operator with any earlier change that passes its first key by mistake gets "Certified". That key is in force, but nothing was rotated.

**After `admin upgrade`,** the membership cannot tell a rotation in format 2 from a first key. Its repetition still exits 1, but now says that the key is already the current one and to keep it
(`TestRotationToTheCurrentKeyAdvisesToKeepIt`, seen failing without that). Rejected: reporting "Certified", which would extend the cost above to every upgraded archive.
