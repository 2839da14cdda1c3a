# `audit --samples 688` did not have its stated probability

**Found by** the third clients tester, a model. It was read from the code.

**Cause.** Above 32,768 files, all samples came from 8 runs of adjacent paths. Among 2 million files, those miss a lost directory of 1% about 9 times in 10, by calculation.

**Fix.** An audit of more than the default 64 samples scans the whole manifest. The default promises no probability, and stays a quick check.
One random leaf for each sample was rejected: the pages do not count old versions, so the draw would not be uniform.

**Test.** `TestLargeAuditSamplesTheWholeManifest`, seen to fail. Not reproduced with processes.

**Cost.** Such an audit downloads the manifest, as `versions -r` does. Not timed.
