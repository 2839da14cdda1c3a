# On a mount, an outage of over a minute made a file look absent

**Found by** a model that listed the promises. The manual admitted it, and prescribed an option.

**Cause.** After `--outage-timeout`, a lookup failed with EIO. `os.path.exists` takes any error for absence, and `os.walk` skips a directory that it cannot list.

**Fix.** By default, lookups and listings wait for the end of the outage, as on a hard NFS mount. Reads still fail after a minute, since no program takes that for absence. A given `--outage-timeout` applies to all, as before.

**No fix is possible** for a program that outlives its mount. An unmount leaves an empty directory. A dead mount or a directory without permissions gives errors, which `os.path.exists` takes for absence too, and the mount cannot know which programs will use its paths later.

**Test.** `TestOutageDelaysARequestAndHidesNoFile`.

**Cost.** During an outage, `open` of a path that is not cached blocks until the outage or the program ends.
