# A tree that was absent for one walk was not linked again

Found by the reviewer of the read path's fixes, a model. No release had it. Downloads filled the quota meanwhile, and the server then had 45 of 200 files.

**Cause, fix and test** are those of [the small quota](small-quota-withdraws-adopted-files.md). The script passes with and without `--control`.
