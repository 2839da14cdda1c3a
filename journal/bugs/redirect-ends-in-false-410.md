# The stable address ended in 410 for a live file

Found by the history tester, a model (`history/redirect-ends-in-false-410`). A cut-off mirror knew the bytes only as retired under an earlier path.

**Cause.** An unconfirmed "retired" was returned as it was.

**Fix.** 410 for a hash needs a confirmation, as 404 does ([confirmation.md](../confirmation.md)). That covers redirects by hash too, so the redirect
needs no further parameter.

**Test.** `TestIsolatedServerReportsOnlyTheAbsenceThatItKnows`. It failed on 420af68.

**Script.** Passes: of 60 reads, 51 end in 200 and 9 in 503, which a client retries. It also passes with `--control`.

**Cost.** A cut-off server answers 503 also for bytes that are still retired.
