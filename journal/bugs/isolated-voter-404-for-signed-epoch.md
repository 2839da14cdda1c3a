# An isolated voter answered 404 for an epoch that it had signed

Found by the consensus tester, a model (`consensus/isolated-voter-404-for-signed-epoch`). With 3 voters, the 404 lasted as long as the partition.

**Cause.** A voter counted toward a confirmation although it had signed the next epoch. Its proposal was awaited for 1.5 s, and forgotten after 10 s
or at a restart.

**Fix.** A voter reports its saved lock for as long as it holds it, and does not count then. See [confirmation.md](../confirmation.md). Comparing the
lock's keys with the requested path would keep more 404s, but needs a new peer message and does not serve listings.

**Test.** `TestVotersWithALockDoNotConfirmTheEpoch` failed on 420af68, with a recent proposal in place of the lock.
`TestLedgerKnowsTheLockOfARunningAndARestartedVoter` covers the new link from the voter.

**Script.** Passes: 503 three times in 30 s. It also passes with `--control`.

**Cost.** While too many reachable voters hold an undecided lock, misses get 503, each after 1.5 s.
