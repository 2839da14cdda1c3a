# A server that was behind gave 404 for a file that had been a directory

Found by the history tester, a model (`history/former-directory-hides-file`). S3 and Metalink answered 404, and a plain `GET` redirected to the old
listing.

**Cause.** "Is a directory" was not treated as a miss, so it was answered without a lease or a poll.

**Fix.** It is a miss like the others of [confirmation.md](../confirmation.md). In a past epoch it needs no poll.

**Test.** `TestIsolatedServerReportsOnlyTheAbsenceThatItKnows`. It failed on 420af68.

**Script.** Passes: 503 for all four requests. It also passes with `--control`.

**Cost.** The redirect from a directory's name to its listing takes a poll or a lease, and is 503 at a cut-off server. The listing itself stays
readable there.
