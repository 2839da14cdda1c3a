# A large read got a tenth of a link beside many small ones

**Found by** a model tester, [with 64 loops of 65 KB reads at 50 Mbit/s](../independent-test-of-the-window-and-suspects.md#a-large-read-beside-small-ones): 60 MiB took 63 s to over 98 s, against 43 to 50 s in an earlier commit.

**Cause.** A congested reader's window is counted in bytes, and admits about 8 pieces beside 64 small reads. A full link is shared by connections.

**Fix.** Large reads may exceed the window until they have one job for every four small ones. Responses below 16 KiB do not count, since they fit the first TCP window.

**Test.** `TestLargeReadKeepsAFifthOfTheLinkBesideManySmallOnes`, the former expected failure: the share is 0.22, and was 0.13.

**Real processes.** Five servers and one client of the library in a namespace whose loopback has `tbf` at 50 Mbit/s, with and without the fix, three runs each on a loaded machine.
The 60 MiB took 48, 48 and 56 s, against 82, 92 and 92.

**Cost.** The small reads lose that tenth of the link, and their p99 rose from 1.5 to 1.6 s to 1.8 s. The reference load is hardly affected: its small reads average about 280 KB, so a window admits about as many pieces as this rule does.
