# A long path with spaces unverified a mirror behind nginx

**Found by** the read path's second tester, a model: `reads-review/spaces-in-long-path-unverify-mirror`. It is a gap in [an earlier fix](long-path-unverifies-nginx-mirror.md).

**Cause.** The auditor excuses a 414 for a path above 7,000 encoded bytes. It measured the query encoding, where a space takes 1 byte. In the plain route it takes 3.

**Fix.** It measures the longer of the two encodings. A lower threshold was rejected: it would excuse paths that every proxy accepts.

**Test.** The case "long path with spaces" of `TestProbeReadsByIDAfterStatus414ForLongPathOnly`, seen to fail with the fix reverted.

**Script, one run.** Unverified in 0 of 90 polls, against the tester's 63 and 81. It passes with `--control` too.

**Cost.** Such a path is audited by ID on a mirror that answers 414.
