# The Go `Cache` served a retired file that only its hash named

**Found by** a model tester: `cache-serves-retired-file-by-hash`.

**Cause.** A lookup by hash reports a retirement as an error, and both checks of a pinned file took that error only as an answer.

**Fix.** Both ask `isWithdrawal`.

**Test.** `TestCacheRefusesARetiredFileThatOnlyItsHashNames`.

**Cost.** None.
