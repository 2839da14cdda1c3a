# A key rotation gave the vote to the standby

**Found by** the fourth operations tester, a model, on real processes. After `server rotate-key` the standby kept the vote, and saving stopped with it.

**Cause.** A certified rule puts the new key at the end of the standby list, so the standby claimed first.

**Fix,** by the saving fixer, a model. A standby that saw the rotation waits until the rotated server's turn to claim has passed.

**Test,** seen to fail: `TestStandbyClaimsOnlyAfterTheRotatedVoter`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** With one standby, the operator has no vote for 75 s after the restart, or for 150 s if the server does not restart. The standby still takes the vote if that restart takes over 75 s, or if it restarts itself meanwhile. The order of the list still changes.
