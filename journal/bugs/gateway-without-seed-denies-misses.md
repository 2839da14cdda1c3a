# A new gateway with released servers had no 404 while its seed was down

Found by the reviewer of the confirmation, a model. With five servers of 420af68 and the only seed killed, a running gateway answered 503 for every absent path and marked every file.

**Cause.** Released servers sign no answers, and [a poll](../authenticated-polls.md) accepted an unsigned confirmation only from a seed.

**Fix.** An unsigned confirmation from any known server counts, but by itself does not shorten the poll, whose best answer is still that of the highest epoch. An alias thus decides only when no
current server answers in time, and the server that named it could then have decided by its own answer.

**Test.** `TestServersThatSignNothingConfirmWhileTheSeedIsDown` failed without the fix.

**Script.** `freshness-review/gateway-without-seed-denies-misses` passes, also with `--control`.

The same review noticed that a gateway's relay of `/v1` dropped `Mirrormesh-Unconfirmed` and the reason of a 503, so a client behind it would miss the mark, and fail without a quorum.
It repeats both. `TestRelayRepeatsThatAServerCannotConfirm` failed without that; it was not shown with real processes.
