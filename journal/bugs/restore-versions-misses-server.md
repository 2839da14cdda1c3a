# `restore-versions` reported versions as lost that a running mirror stored

**Found** by the operator tester, a model. After each operator had added a server, about a quarter of the versions were listed as
stored by nobody, with exit code 0.

**Cause.** Only today's placement window was asked, but a version that format 1 replaced stays where it was uploaded. A server
that failed, was full or was draining counted as empty.

**Fix.** The window is asked first, and then every active server for the versions that remain. With the parameter `stored`, a full
or draining server signs for what it has. If a version stays missing and a server gave no answer, the others are restored, and the
command names that server and exits 5. An object that several versions share is dropped from the repeated offer as a whole;
before, each repeat dropped only one of them.

**Test.** `TestRestoreVersionsAsksEveryServerAndReportsTheSilentOnes` and `TestDrainingServerAnswersOffersThatAddNoCopy`, both
seen to fail without the fix. `operator/restore-versions-misses-server` passes, unchanged, with and without `--control` (one run
each).

**Cost.** A lost version costs one request to every server. While any active server is offline, a run that finds a lost version
exits 5.
