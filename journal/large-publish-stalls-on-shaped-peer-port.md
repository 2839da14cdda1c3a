# On slow peer links, a large change stops other saves (open)

Found by the core tester, a model (`core/large-publish-stalls-on-shaped-peer-port`).

**Symptom.** Among 7 voters whose peer ports send 1 Mbit/s, an update of 9,000 files (3 MB) takes 8 minutes or more, and saves of 9 bytes exit 5 meanwhile.

**Cause.** One copy takes 25 s, and a proposer sends three. A round allows 1.5 s for them at first, since it assumes 8 MiB/s. Each round that times out leaves its copies in the
send queues, fetches add more, and epochs with small changes lower the allowance again. The tester suspected the submitter's retries, but they matter little.

**Attempts,** in virtual time with unbounded send queues, beside a small change every 5 s:

| Change | Large change | Copies sent | Slowest small change |
|---|---|---|---|
| None | Not certified in 1 hour | 1,364 | 102 s |
| Submitter assumes 16 KiB/s | Not in 1 hour | 1,209 to 1,414 | 99 s |
| Largest allowance after the first timeout | Not in 10 minutes | 134 | 102 s |
| Allowance capped at 160 s, not 40 s | Not in 10 minutes | 271 | 2 s |
| Both of the last two | Not in 10 minutes | 149 | 156 s |
| Rounds assume 64 KiB/s, capped at 400 s | 109 s | 16 | 74 s |

Only the last one certifies the change, and small saves still exceed their 45 s. It would also let a proposer that crashes, or names a large size, stop every archive for over 3 minutes.
None was kept. A fix needs change sets that spread in pieces before they are proposed, which is a new protocol.

**Test.** `TestKnownIssueLargeChangeDelaysSmallOnesOnSlowLinks`.
