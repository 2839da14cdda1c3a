# A gateway served a replaced version unmarked as its partition ended

**Found by** the audit tester, a model: `audit-review3/gateway-unmarks-old-version`.

**Cause.** The mark was read after the lookup. A confirmation of a later epoch could arrive between the two.

**Fix.** A file is unmarked only if the epoch was confirmed before and after its lookup. A lookup that spans a confirmation is repeated once, which is the cost.

**Test.** `TestConfirmationDuringALookupUnmarksNoReplacedVersion` failed without the fix.
