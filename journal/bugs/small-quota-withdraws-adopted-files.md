# A small quota withdrew adopted files

Found by a model in a review of the [bound on adoption](adoption-fills-volume.md). No release had it.
An adopter of 420af68 with a quota of 1 MB and 100 files of 4 MiB was upgraded. It kept its links, but after 10 new files and 50 new modification times it had 61 of 110. 420af68 had all.

**Cause.** That bound applied the quota to the hash trees, although the manual of 420af68 says that adopted files do not count.

**Fix.** Only the volume's reserve limits adoption. The trees count as used space, as in 420af68.

**Test**, seen to fail without the fix: `TestQuotaDoesNotLimitAdoption`. The same upgrade now keeps 110 files.

**Cost.** Trees can exceed the quota, as in 420af68.
