# `publish` missed a rewrite that kept the size and the time

**Found by** a model, and listed as a known issue. `publish` exited 0 although a source no longer had the saved bytes.

**Cause.** Each later check of a source compared only its size and its modification time, which `cp -p` and `rsync` restore.

**Fix.** The first read, which is the [search for keys](key-guard-reads-whole-files.md), records a 64-bit digest, the inode number and the change time.
Each later open compares the last two, and computes the digest again if they differ, or if the change time was under 2.1 s old at the last digest.

| Rejected | Why |
|---|---|
| Fail when the change time or the inode differs | A new link, mode or attribute changes the time, and some network file systems have no stable inode |
| Hash every file again before its certificate | One more read of every byte |

A write that changes no time at all, as one through a mapped page that is already dirty, is noticed by [a final read](memory-mapped-rewrite-is-missed.md).

**Test.** `TestRewriteWithTheSameSizeAndTimeIsDetected`, seen to fail without the fix. On 4 servers, with a rewrite during the upload of another file,
the old program exited 0, and the new one exited 1 and named the file (one run each). The code for Windows and macOS was only compiled.

**Cost.** Part of that of the search for keys. A file that is under 2.1 s old is read once more at each open.
