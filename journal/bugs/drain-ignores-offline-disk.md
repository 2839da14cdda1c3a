# `drain` called a server with an offline disk safe to switch off

**Found by** a model tester, from a lead.

**Cause.** `MeasureDrain` lists the online disks, so the files of an offline one needed no other holder.

**Fix.** The drain does not finish while a configured disk is offline. The command says to mount it or to give it up.

**Test.** `TestServerDrainWaitsForAnOfflineDisk`.
