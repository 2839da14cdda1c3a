# A large change that had become redundant got no answer for 20 s

**Found** by the command-line tester, a model. Of two identical commands with 5,000 files, the second waited for the server's
timeout, or exited 5.

**Cause.** A server checked a large pending change only in every 16th epoch, and a quiet mesh certifies none.

**Fix.** A check that was skipped is made after a second without a new epoch. Rejected: comparing the paths of each new epoch with
those of each waiting change, which decodes every publication once for each submitter.

**Test.** `TestRedundantLargeChangeIsAnsweredOnAQuietMesh`, seen to time out without the fix. `cli/overlapping-publish-stalls`
passes, unchanged, with and without `--control` (one run each).

**Cost.** While epochs take more than a second, a waiting large change is checked in each. Not measured.
