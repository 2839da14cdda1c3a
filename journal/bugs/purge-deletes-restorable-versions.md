# `admin purge` deleted versions that nobody had retired

**Found by** the third operations tester, a model. After an upgrade from format 1, the purge of a directory, or of a retired duplicate, deleted a cited version before `restore-versions` had run.

**Cause.** Format 1 records a replacement as a retirement, and the command took every such entry for retired.

**Fix.** The command keeps the bytes of a restorable version as it does those of a readable one. Format 1 cannot retire such a version, so there its hash still purges it.
A change file that an earlier release drafted is submitted as it is.

**Test.** `TestPurgeKeepsTheBytesOfARestorableVersion`, seen to fail.

**Cost.** In an archive that was created in format 1, each `admin purge` reads the whole manifest. Not timed.
