# `get -r --delete --epoch N` emptied a correct copy

Found by the history tester, a model (`history/cited-epoch-empties-copy`). When the first poll drew only stale servers, the command deleted a
directory that epoch N has.

**Cause.** An unknown epoch was `ErrNotFound`, as an absent directory is. The command combined that error with later lookups, which did find the
epoch.

**Fix.** An unknown epoch is `ErrUnknownEpoch`, which does not wrap `ErrNotFound`, or `ErrUnconfirmed`. The command selects the epoch once, before any
lookup, and `--delete` first needs a [confirmation](../confirmation.md). Wrapping `ErrNotFound` would have kept old programs unchanged, and with it their
risk of this mistake. The exit code of a confirmed unknown epoch stays 3.

**Test.** `TestGetDoesNotEmptyACopyOfAnEpochThatArrivesLate` lets the epoch arrive after each of 8 numbers of requests. It failed on 420af68.

**Script.** Passes: none of 1,500 attempts reports the directory as absent. It also passes with `--control`.

**Cost.** One more poll for `--delete`, also with `--epoch`. A Go program that tests for an unknown epoch must use the new error.
