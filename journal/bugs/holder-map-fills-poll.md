# A mirror filled a poll through its holder map

Found by the proofs tester, a model (`proofs/holder-map-fills-poll`). With six aliases of its one URL, it made a gateway answer 404 for saved files.

**Cause.** A poll drew from the map and one seed, and counted the operators that the answers stated.

**Fix.** Every seed is a candidate, and a URL from a map counts only by a member's signature. See [authenticated-polls.md](../authenticated-polls.md).

**Test.** `TestHolderMapCannotFillAPoll`. It failed on 420af68.

**Script.** Passes: 200 for 5 of 5 files, and a complete listing. It also passes with `--control`.

**Cost.** See [authenticated-polls.md](../authenticated-polls.md).
