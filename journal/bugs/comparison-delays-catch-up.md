# A stranger's chain delayed catch-up

**Found by** the peers tester, a model, by reading. No attempt to catch up started while any answer was being verified, and keys outside the membership can cause verifications.

**Fix.** Verifications hold back an attempt only while there are more of them than comparisons.

**Test:** `TestComparisonWithAStrangerDelaysNoCatchUp`, seen to fail without the fix. There is no script.

**Cost.** During a comparison, two attempts may verify the same certificates.
