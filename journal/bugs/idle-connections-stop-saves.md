# Connections that send nothing displaced uploads from the reserve

**Found by** a model tester. Downloads filled a mirror's 1,024 connections, another of the four servers was down, and 100 connections a second came from new addresses and sent nothing.
Six concurrent saves all exited 5, and succeeded without those connections. A relayed publish of 64 MiB took 38 to 45 s or did not succeed, against 23 s. Audits were not affected.

**Cause.** A full reserve closed a connection of the client with the most, so an address with two uploads lost one to each new idle connection. And the poll of a relayed upload's job, which waits for half a second, counted as anonymous.

**Fix.** Connections without a token yield first, as long as they have a quarter of the reserve. A poll of a known job, whose random ID only its publisher has, counts as an admitted upload.
Each part alone fixed only its own case: without the second the relayed publish took 52 and 55 s, and without the first the six saves still failed.

**Test.** `TestIdleConnectionsDoNotDisplaceTransfersWithTokens` and `TestOnlyAPollOfAKnownJobIsAdmitted` fail without the fix. Both scripts pass: the six saves succeed, and the relayed publish takes 23 s.

**Cost.** A member or publisher can keep three quarters of the reserve.
