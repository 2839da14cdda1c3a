# In format 1, `change submit` confirmed a purge that it never submitted

**Found by** the third operations tester, a model. Purged bytes were published and retired again. Another admin change preceded the submission of their second purge.

**Cause.** The client took any purge of the same IDs for the change's effect, once the admins' revision had advanced.

**Fix.** Each ID's purge must be no older than its last retirement. The outdated change is then refused.

**Test.** `TestFormat1PurgeHasNoEffectOnALaterRetirement`, seen to fail.

**Cost.** One search for the IDs.
