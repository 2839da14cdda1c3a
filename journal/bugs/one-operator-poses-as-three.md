# One operator posed as three

Found by the tester of the admitted limits, a model (`admitted/one-operator-poses-as-three`). With three URLs in the archive file, it made a saved file "not
found" (J16).

**Cause.** The operator index of an answer was not authenticated.

**Fix.** Servers sign their answers to a poll, over the client's nonce. See [authenticated-polls.md](../authenticated-polls.md).

**Test.** `TestPollCountsOnlyAuthenticatedOperators`. It failed on 420af68.

**Script.** Passes: 0 of 10 reads and 0 of 10 listings are wrong. It also passes with `--control`.

**Cost.** See [authenticated-polls.md](../authenticated-polls.md).
