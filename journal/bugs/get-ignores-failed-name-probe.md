# `get -r` took a failed name probe for "no collision"

**Found by** the clients tester, a model, as a lead.

**Cause.** Any error of the probe's `mkdir` meant that two names differ. After a transient one, `readme` could overwrite `README` with exit code 0. This was read in the code, and not seen on a real file system.

**Fix.** Only a missing permission, a read-only volume and an invalid name mean that. Any other error ends the download, and the user repeats it.

**Test.** `TestFailedNameProbeEndsTheListing`.
