# Durations that overflow or are coupled

Found by the code reviewer, a model: `review/surplus-delay-overflow-deletes-copies`. With `--surplus-delay 87600h`, surplus copies were deleted at once.

**Cause.** 48 times the delay overflows from about 53,376 h.

**Fix.** The age is divided instead. A bound in `Policy.Validate` was rejected, since it would change which certified changes are valid. The same search found:

| Place | Fault | Change |
|---|---|---|
| Scrub interval | A quarter of the retention period: 2.5 years for a period of 10 | At most 7.5 days |
| Interval of surplus checks | 1/120 of the surplus delay: 30 days for 10 years | At most the attestation interval |
| Lifetime of a required file, and a standby's stagger | They overflow above 146 and 233 years | Divided first; subtracted |

**Tests**, seen to fail at 420af68: `TestSurplusOutlastsADelayWhoseLifetimeOverflows` and `TestLongRetentionPeriodDelaysNoScrub`. The last two rows have no test.

**Script.** It passes, with and without `--control`.

**Cost.** An archive with a long retention period scrubs more often, as the manual says that it does.
