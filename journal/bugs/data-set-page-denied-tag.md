# A data set's page was 404 for a parent's tag or a plus sign, and 503 without a quorum

**Found by** a model tester, on a mirror, a gateway and the stable address.

**Cause.** The page had its own parser and tag lookup. The client listed tags only with a freshness certificate.

**Fix.** The page uses `lookup.ParseVersion` and the tag finder of `/files/`. `ListTags` answers without a certificate, and fails only for an empty list, so `mirrormesh tags` works too.

**Tests.** `TestEveryRouteGivesTheTrueAnswerOrAMarkOr503`. Both scripts pass.

**Cost.** None.
