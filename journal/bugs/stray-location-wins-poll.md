# An unrequested field overruled two proofs

Found by the proofs tester, a model (`proofs/stray-location-wins-poll`). One mirror made a saved file "not found", or returned a replaced version.

**Cause.** An answer with a location outranked any other, and only a lookup by hash checked that field.

**Fix.** An unrequested location makes the answer invalid, and the highest epoch always wins. See [authenticated-polls.md](../authenticated-polls.md).

**Test.** `TestUnrequestedLocationDoesNotWinAPoll`. It failed on 420af68.

**Script.** Passes: 0 of 30 reads are wrong. It also passes with `--control`.

**Cost.** See [authenticated-polls.md](../authenticated-polls.md).
