# A replayed reservation delayed every save of a directory

**Found by** the saving reviewer, a model, on real processes. A process without a key repeated a killed update's reservation, and each later command took its whole timeout. A regression of c00520d.

**Cause.** A renewal had the bytes of the registration.

**Fix,** by the saving fixer, a model. Each renewal signs a higher count, and voters ignore any other. A released reservation stays stored, and cannot be renewed.

**Test,** seen to fail: `TestReplayRenewsNoReservation`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** None known. By reading, a voter or server that lies about the age can still delay such a command, for [10 times its timeout](writer-starves-slow-update.md).
