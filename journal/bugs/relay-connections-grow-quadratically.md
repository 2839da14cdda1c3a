# A relayed batch of small files opened a connection between nearly every pair of servers

**Found by** a model tester: one batch of 5,000 files of 2.5 KB took 500 connections on 12 servers, and over 10,000 on 96.

**Cause.** Each object has its own feeder and holders, and a request carries only what one job needs from one source. The decision to relay ignored the number of servers.

**Fix.** The publisher sends every copy of the objects below 64 KiB when their requests would carry less than that. [The options](../small-files-on-many-servers.md).

**Tests.** `TestRequestsForSmallFilesGrowOnlyWithTheServers` and `TestFewSmallFilesBesideALargeOneAreRelayed`. The script `limits/relay-connections-grow-quadratically`: 299 connections on 12 servers, and 159 on 96.

`TestSlowUplinkSendsNoByteTwice` required one copy of 10 KB files on 100 servers, which the fix gives up. It now requires one copy of 64 KiB files, and seven of 10 KB files, each with the earlier slack of 25%.
With its original 1,000 files, 80 runs sent at most 1.01 times seven copies. I first cut it to 300 files to save time. That sent up to 1.53 times as much without progress reports, which the product always has, and at most 0.99 with them. I did not trace why.

**Cost.** The publisher sends 91 MB instead of 17 for that batch on 96 servers. On a slow uplink such a publish takes that much longer.
