# A reader on a delayed machine took its own region for a distant one

**Found by** a model developer, in the simulator's case `delayed-full`: beside [changes that were later removed](../work-stealing.md), 32 and 40% of the bytes came from other regions in two seeds. Most readers had 70 to 110 ms for their own region, whose round trip is 20.

**Cause.** A server's first header became its round trip, and the median of the last five such servers that of its region. In a large mesh most headers are first ones.
So any delay of the reader that was too intermittent to count as congestion became a distance, while a region that it rarely asked kept its true one.

**Fix.** Once a region has three samples, a further server starts from its round trip, and its first header moves that as slowly as any later one. The two seeds then had 27 and 17%.
Alone, it changed three seeds from 12, 16 and 29% to 13, 19 and 10%, and no p99 by more than 5%. So only the worst case gained.

**Test.** `TestDelayedFirstHeadersOfFurtherServersKeepTheReaderInItsRegion`.

**Cost.** A server that claims a false region keeps the near prediction for more requests. Each of them is late, so it is hedged and that server is then down or a suspect.

**Open.** A reader that is delayed from its first request still has wrong first samples.
