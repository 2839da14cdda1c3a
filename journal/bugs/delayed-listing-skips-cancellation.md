# Delayed listings made a killed command look alive

**Found by** the saving reviewer, a model, on real processes. A `publish` whose listings of intents arrived ever later exited 0 without a cancellation, and an abandoned change then undid it.

**Cause.** A renewal was dated from the answer's arrival, so a later arrival counted as another renewal.

**Fix,** by the saving fixer, a model. A renewal counts only if its earliest possible time is after the latest possible time of the previous one.

**Test,** seen to fail: `TestDelayedListingsCountAsNoRenewals`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** A client whose listings take several seconds may cancel a running command's change, which is then signed again.
