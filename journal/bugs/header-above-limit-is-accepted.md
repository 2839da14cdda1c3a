# A header of 33,000 bytes was accepted

**Found by** a model tester, as a lead. The documented limit is 32 KiB.

**Cause.** net/http adds 4 KiB to its `MaxHeaderBytes`.

**Fix.** The server subtracts them.

**Test.** `TestHeaderAboveItsDocumentedLimitIsRefused` fails without the fix.

**Cost.** None.
