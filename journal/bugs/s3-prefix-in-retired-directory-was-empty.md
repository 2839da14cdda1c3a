# An S3 prefix in a retired directory was empty, and the dashboard called a republished directory gone

**Found by** a model tester, in 3 of 3 runs of each.

**Cause.** A listing that starts after a name skips the check for retirement. The dashboard confirmed only a 404, and never sent the mark.

**Fix.** An S3 listing that meets no entry asks for the first one of its directory. The dashboard confirms a 410 too, and marks its pages.

**Tests.** `TestEveryRouteGivesTheTrueAnswerOrAMarkOr503`, `TestCutOffMirrorMarksItsPagesAndCallsNoDirectoryGone`. Both scripts pass.

**Cost.** One more lookup for a prefix that sorts after every name of its directory.
