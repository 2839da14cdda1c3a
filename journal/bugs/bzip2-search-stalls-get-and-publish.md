# The search of bzip2 files slowed `get` and `publish`

**Found by** the serving reviewer, a model: `serving-review/bzip2-search-stalls-get-and-publish`. A repeated `get` of one 40 MiB file took 16 s, and an unchanged `publish` 13 s, against 0.2 s before b9b636e.

**Cause.** The search for private keys expanded up to 256 MiB of each file with a slow decoder.

**Fix.** It expands 16 MiB of bzip2. Removing that search was rejected, since it finds the backup of a key directory.

**Test.** `TestBzip2SearchEndsAtItsOwnLimit` failed without the fix.

**Cost.** A key beyond those 16 MiB is missed, as every key in bzip2 was before b9b636e. Each large bzip2 file still costs time: the script's commands took 3.3 and 3.5 s on a loaded machine.

**Script.** It passes, and so does its control.
