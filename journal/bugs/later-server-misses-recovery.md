# A server that only a lost history had admitted never noticed the recovery

**Found by** a model tester, with [its merge](later-server-cannot-merge.md). The server went on serving the lost history, with marked answers.

**Cause.** No member answers a key outside its membership, so the server's comparisons all failed. The members did compare with it, and ignored its superseded history.

**Fix.** A member that finds an unknown key on a lost history sends it the chain with the recovery. The receiver judges that like any fetched chain, so a mirror abandons its ledger and a voter halts.
Answering unknown keys would have opened the peer port's methods to anyone, and the public chain route needs current URLs.

**Test.** `TestServerAdmittedInLostEpochsFollowsTheRecovery`, on real processes. It was the expected failure.

**Cost.** After a recovery, one more call on each link of an unknown key, of which a server takes 4 a second, and about 64 KiB at most. The server still needs a new admission before it can merge.
