# `publish` called a file unchanged that was damaged in every copy

**Found by** a model tester, who changed the same 4 bytes in every copy of 30 MB. `publish` exited 0.

**Cause.** Above 4 MiB a holder verifies only samples.

**Options.** An unchanged `publish` of 2 GiB against one server, three runs each, in turn, on a loaded machine with the file in the page cache:

| The holder | Seconds | Finds |
|---|---|---|
| Samples, as before | 0.17, 0.10, 0.23 | Lost, truncated and widely damaged files |
| Always hashes the file | 3.5, 2.9, 2.7 | Everything |
| Hashes it if it was written after its tree | 3.9, 0.10, 0.20. The first run is unexplained; the disk was busy | Also any write by a program |

**Fix.** The last. The store writes an object's tree after its bytes, so a later modification time proves a later write, and needs no new record. A faulty program or script is what damages every copy alike.
Hashing always would make two holders read the whole data set for each nightly `publish`: over an hour and a half for each terabyte of a 180 MB/s disk.

**Still open.** Decay changes no time, and no check can find it without reading the bytes. The scrub does so every 7.5 days, and `--restore` at once. `TestKnownIssueCheckMissesDecayOutsideItsSample` shows it.

**Test.** `TestCheckHashesALargeObjectThatWasWrittenSinceItWasStored`.

**Cost.** Two `stat` calls for each large file. A copy that was repaired in place, or restored with later times than its tree, is hashed by every check.
