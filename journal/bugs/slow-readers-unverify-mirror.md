# Slow downloads shut out the auditors of a mirror

**Found by** a model tester: `serving/slow-readers-unverify-mirror`. With 1,100 readers and 1,024 connections, an honest mirror stayed unverified.

**Cause.** A table that was full of busy connections of distinct addresses reset each new one before its request was read, so no token could help.

**Fix.** Such a connection joins a reserve of 1/32 of the limit. A reader's request there gets 503, after which an auditor repeats it with its token, as on a busy link.

**Test.** `TestAuditsAndRepairsAreServedWhileDownloadsFillTheTable` fails without the fix. The script passes.

**Cost.** Readers and unauthenticated peers may hold 26/32 of the descriptors, where they held 25/32.
