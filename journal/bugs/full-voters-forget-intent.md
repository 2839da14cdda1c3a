# Voters acknowledged an intent that they could not write

**Found by** the saving reviewer, a model, on real processes. A `retire` exited 5 beside full voters. After their restart it undid the `publish` of another machine.

**Cause.** A failed write was only logged, and never repeated.

**Fix,** by the saving fixer, a model. The voter refuses the registration, and the next one repeats the write.

**Test,** seen to fail: `TestVoterAcknowledgesOnlyASyncedIntent`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** No publication is sent while a quorum of voters [cannot create a file](full-voter-refuses-retirement.md) in `intents`. Their logs give the cause.
