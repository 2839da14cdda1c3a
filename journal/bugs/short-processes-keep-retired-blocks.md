# Short Python processes never erased a retired file from the content cache

**Found by** a model tester: `python-short-runs-keep-retired-blocks`, with round trips of 50 ms.

**Cause.** The scan for retirements ran in the background, and each process cancelled it at its exit.

**Fix.** `Client.Close` finishes the scan first, for up to 2 s. A scan that needs longer still waits for a process that lives longer.

**Test.** `TestShortProcessErasesRetiredBytesBeforeItEnds` failed without the fix.

**Cost.** A process that has read through the cache exits a few round trips later if the archive has changed since the last scan, and up to 2 s later during an outage.
