# A redirect dropped the mark of an unconfirmed version

**Found by** a model tester: a cut-off stable address, and a cut-off mirror at its cap, led to an unmarked replaced version. The redirect of wget had the same gap.

**Cause.** Only the redirect had the mark, and its target names a version that a current mirror confirms.

**Fix.** The version tag has the mark, and the mirror repeats the mark. A capped mirror does not redirect an unconfirmed path, and its 429 names the path on another holder.

**Tests.** `TestEveryRouteGivesTheTrueAnswerOrAMarkOr503`, `TestNoRedirectOfAnUnconfirmedPathDropsTheMark`. Both scripts pass.

**Cost.** A mirror of an earlier release answered 400 to the [first form of that tag](earlier-mirror-refused-unconfirmed-redirect.md).
