# A replaced operator key was accepted again

**Found by** the review tester, a model (`review/replaced-operator-key-accepted-again`): after a rotation from A to B and back, an old removal that A had signed applied.

**Cause.** The membership recorded no former operator keys.

**Fix,** in [format 3](../format-3.md). Each operator lists its former keys, and no rotation or admission may name one. Beyond 16, a rotation needs governance, or one
operator could grow the membership to its size limit. Rejected: documenting the limit, which would have weakened the promise.

**Tests:** `TestReplacedOperatorKeyIsNeverAcceptedAgain`, seen to fail with the check removed, and `TestOperatorAloneAddsAtMost16FormerKeys`.
Another model saw both fail when no former key is recorded.

**Script:** passes, with and without `--control`.

**Cost.** 34 bytes for each rotation. Keys that were replaced before the upgrade are unknown, and stay acceptable.
