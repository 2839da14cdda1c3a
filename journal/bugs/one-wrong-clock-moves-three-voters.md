# One wrong clock and one stopped voter of three made every server unverified

**Found by** the consensus reviewer, a model (`consensus-review/one-wrong-clock-moves-three-voters`). The cause, the fix and the tests are in
[wrong-clock-shortens-retention](wrong-clock-shortens-retention.md).

**Script:** passes, with and without `--control`, and with `--voters-only`.
