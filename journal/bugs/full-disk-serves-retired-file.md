# A server with a full disk kept serving a purged file

Found by the core tester, a model (`core/full-disk-serves-retired-file`), from a lead of the first testers. The server was connected and verified.

**Cause.** Its ledger blocked on the first epoch after the fault. It recorded that one certificate, and proved no later one unless a miss made it poll.

**Fix.** None beyond [confirmation.md](../confirmation.md): reads of live files renew a poll, which proves the newest certificate and answers from its
pages. After 90 s the server is also [unverified and not ready](left-behind-server-stays-verified.md).

**Test.** `TestRecentConfirmationEndsWithAPartition` covers the renewal. No Go test fills a disk for this case.

**Script.** Passes: 410 at the first request, 10 s after the retirement. It also passes with `--control`.
