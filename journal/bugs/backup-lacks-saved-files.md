# The manual overstated what one server's backup holds

Found by the tester of the ledger's fixes, a model (`ledger-review/backup-lacks-saved-files`).

**Symptom.** The backup of one of an operator's two servers lacked about half of the files. The manual said that it held everything.

**Cause.** The sentence was false. Placement divides the files among an operator's servers, and a server also lacks files while it is full or behind. No release had the sentence.

**Fix.** The manual says what a copy holds, and to back up each server of one operator.

**Rejected.** Storing every file on every server of an operator: a second server would add no capacity.

The script copies one server, so it still fails (25 of 40 files absent), and passes with `--control`.
A variant that backs up and restores both servers, as the manual says, lacked 0 of 40 files (one run each). There is no Go test, since no code changed.
