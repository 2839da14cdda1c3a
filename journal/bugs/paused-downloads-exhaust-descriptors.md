# Paused downloads exhausted a mirror's descriptors

**Found by** a model tester: `serving/paused-downloads-exhaust-descriptors`. 2,730 readers held all 16,384 descriptors, and the mirror stopped voting.

**Cause.** Read-ahead opened the file of each cached piece at once, and the budget assumes three descriptors for a connection.

**Fix.** `Cache.OpenAhead` opens no file. The first read does, and checks the checksums in any case. A read that fails for lack of descriptors no longer reports a damaged copy.

**Test.** `TestReadAheadHoldsNoDescriptor` fails without the fix. The script passes: 3,000 paused downloads hold 6,041 descriptors.

**Cost.** A damaged piece that was opened ahead is read directly from the holders, and cached again by a later read.
