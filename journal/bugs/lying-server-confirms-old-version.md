# The first server to answer could confirm an old version

**Found by** a reviewer, a model, among the admitted limits (J14, J15). A mirror that replayed its old answers and bytes gave `get` a retired file, with exit code 0 and no warning.

**Cause.** A [confirmation](../confirmation.md) is a server's claim, and the lookup of a live file ended with the first one.

**Fix.** Before one answer makes a client confirmed, it asks another seed for its epoch.
A later epoch proves itself by its certificate, so the second answer needs no signature, membership or poll of the voters.

| Option | Result |
|---|---|
| The poll of three authenticated operators, as for a miss | Three polls of the voters and a download of the membership for each new reader. Not built |
| Mark the answer if no second seed answers | Every read of a two-server archive would warn while one is down. Not built |
| **One plain lookup at another seed, for at most 1.25 s** | Chosen |

**Tests.** The three cases of `TestAnotherSeedRefutesAFalseConfirmation` failed without the fix. On real processes, with a replaying proxy and 4 honest servers that
were paused for the first 0.4 s, `get` returned the retired file in 5 of 5 runs before the fix, and exited 4 in 5 of 5 after it. Without the pause the honest servers answered first.

**Cost.** A new reader's `get` on 7 servers with `--wide-area`, as the median of 9 in three alternating runs on an overloaded machine: 325, 235 and 303 ms before; 375, 305 and 291 ms after.
If every other seed is silent, it takes 1.25 s longer.

**Open.** `TestKnownIssueLyingServerConfirmsAReplacedVersion`: the liar still wins if no other seed answers in time, if the archive file has one seed, or if the second seed lies too. Below 32 operators, `operator invite` can list two servers of one. A running client
trusts one holder's word on a cached path until its next refresh, about 20 s later. Closing that needs a second request for every read.

No fix can exist for the old bytes: if only the liar answers, the client sees the same messages as in a mesh where nothing changed and the others are down, and reads need no quorum.
For the missing mark, a fix is left to try: voters sign the reader's nonce. That is a poll for each new reader, and earlier releases cannot answer it.

**Attempt at the mark.** The read fixer, a model, marked the answer if no other seed answered within 1.25 s, in an archive of four voters or more. The test's read was then marked, but the client's next poll accepted the liar's
confirmation and removed the mark. With two answers required in a poll as well, the mark stayed, and the other tests of the client passed. It was not kept, for reasons read from the code:

- The old bytes are still returned. The liar also evades the mark, by naming a second URL of its own in its directory, or if any cut-off seed answers.
- Closing that needs signed answers of two operators, which 420af68 cannot give.
- A client that reaches one server, as behind a firewall, could no longer publish or learn that a path is absent.
