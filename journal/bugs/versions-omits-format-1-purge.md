# `versions` did not show a purge of format 1

**Found by** the third publish tester, a model. It called the version `restorable` or `retired`.

**Cause.** Format 1 records a purge in the membership, and `Versions` read only the manifest.

**Fix.** It reads both. The plan of a retirement still reads only the manifest, since the rules can restore such a version once its bytes are published again.

**Test.** `TestVersionsShowsAPurgeOfFormat1`, seen to fail.

**Cost.** One request for the membership, in an archive that was created in format 1.
