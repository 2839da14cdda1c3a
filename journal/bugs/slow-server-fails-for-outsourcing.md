# A slow, honest server was failed for outsourcing

**Found by** a model's rerun of `trust/slow-server-mostly-unverified` at c4ecd4c on a loaded machine: unverified in 180 of 180 samples. That run's logs were not available, so it is inferred that it had this cause.

**Cause.** After three failed audits, an auditor tests for outsourcing with 24 challenges in 8 s. A server admitted 4 of an operator's challenges at a time, so a slow one refused some.
Four trials with a refusal fail it, and that verdict makes the other auditors start trials. The third failure is likely when a retry has 32 merged samples: at 0.6 s each, they need 19.2 s of the allowed 20.
It is no regression of 34e4d90 or b0cc036: the first test below fails in 6 of 6 runs at 7fe6f58.

**Fix.** Challenges of one sample have their own limit of 28 at a time, under the same token budget. The first challenge after a failure has at most 10 samples, so that it measures the server.

**Rejected.** Queueing a trial's challenges at the auditor: by answering slowly, a cheat would move its fetches away from the scored times. Excusing refusals: a cheat would refuse.

**Tests.** `TestSlowServerPassesTheTrialsThatFollowFailedAudits` failed in 5 of 6 runs without the new limit, and `TestServerThatBecomesSlowIsMeasuredByTheFirstRetry` in 6 of 6 before the fix.

| Real processes | Before | After |
|---|---|---|
| The script | 8 of 8 pass, after 15 to 46 s unverified | 4 of 4 pass, after 20 to 26 s |
| With 1.1 s a read | 6 of 6 pass, after 36 to 39 s | 6 of 6 pass, after 37 to 61 s |
| With 2.2 s a read for a minute, then 0.6 or 1.5 s | 2 of 8 fail with `outsourcing`, in 166 and 91 of 180 samples | 0 of 8 fail |

The longer times in the second row are unexplained. The in-memory mesh shows the opposite at 1.2 s: 36 to 102 s before, and 36 to 66 s after.

**Cost.** One operator can cause 32 concurrent disk reads instead of 4. A server of an earlier release keeps the old limit, and the bug, until it is upgraded.
