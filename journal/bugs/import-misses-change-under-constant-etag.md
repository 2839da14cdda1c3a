# An import missed a rewrite under a placeholder ETag

**Found by** a model tester. A rewritten object of equal size counted as unchanged, and a new path got its old bytes.

**Cause.** The version of an object was its ETag alone.

**Fix.** It includes the listed time, by the rule that URLs already had.

**Test.** `TestRewriteUnderAConstantETagIsNoticed`.

**Cost.** The first import after the upgrade downloads every object again. So does any import for an object under 2 s old.
