# A redirect dropped the mark of an unconfirmed version

**Found by** a model tester: a cut-off stable address, and a cut-off mirror at its cap, led to an unmarked replaced version. The redirect of wget had the same gap.

**Cause.** Only the redirect had the mark, and its target names a version that a current mirror confirms.

**Fix.** The version tag ends in `-unconfirmed`, and the mirror repeats the mark. A capped mirror does not redirect an unconfirmed path, and its 429 names the path on another holder.

**Tests.** `TestEveryRouteGivesTheTrueAnswerOrAMarkOr503`, `TestNoRedirectOfAnUnconfirmedPathDropsTheMark`. Both scripts pass.

**Cost.** A mirror of an earlier release answers 400 to that tag.
