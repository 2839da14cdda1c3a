# A cancellation ended the reservation of an update

**Found by** the saving reviewer, a model, on real processes. After an unrelated cancellation, a writer of excluded paths starved an update, which exited 5. A regression of c00520d.

**Cause.** A cancellation expired reservations like publications, and the update kept renewing the expired one.

**Fix,** by the saving fixer, a model. A cancellation does not apply to a reservation.

**Test,** seen to fail: `TestCancellationEndsNoReservation`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** None known.
