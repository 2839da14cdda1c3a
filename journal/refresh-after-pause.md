# Refresh after a pause

**Problem.** `TestResumedServerServesNoRetiredBytes` failed in 1 of 5 traced runs on 4 shared cores: a resumed server
answered 200 for a file that had been retired 18 s before. The same refresh precedes every 404.

**Trace.** Peers close a link after 12 s of silence. On resuming, all three status calls failed on such links (EOF,
broken pipe), and the refresh returned `ErrNoPeer` after 12 ms. The catalog took that for isolation and answered from
epoch 2; the next poll, 11 ms later, found epoch 6. The other guess, an epoch that was claimed but not yet fetched, was
not the cause in any traced run, but the code had that defect too.

| Option | Result |
|---|---|
| 503 on `ErrNoPeer` | Not built: an isolated server would never serve (I4) |
| Poll again until any peer answers | Not built: servers that were paused together keep their links to each other, and confirm each other's old epoch |
| 503 while any claim is unfetched | Not built: one false claim would deny service |
| Poll for up to 3 s until two ready operators answer and half are reachable; 503 for a claim only with its certificate | Chosen. 15 of 15 runs pass |

A refresh that is cancelled, or that spans a pause, no longer counts as a success.

**Cost.** A server that reaches fewer than half of the operators delays a 404 or 410 by 3 s if it has had no such
request for 10 s, and by a further 1.5 s for each poll if packets are dropped silently. Reads of live files wait only
after a start, a pause or 10 idle minutes.

**Remaining weakness.** Two stale or lying operators can be the only answers of a poll while the other links still
appear open. A certificate that takes more than 1.25 s to arrive counts as no proof.

## A proposed epoch that nobody announces

A history recorded at 600 servers under the full read load (587922b) had 7 answers of 404 for a file whose save had just been acknowledged. Each took 350 to 600 ms. The
polled voters had not yet processed the certificate, and reported a proposal. The server then waited 300 ms for that epoch, but an epoch that only adds files is
[not announced](read-latency.md), so nothing could have brought it. Idle priority makes voters late by up to 400 ms, which widened the window.

A refresh now asks those voters again every 50 ms, for up to 1.5 s, and under a large quorum it polls 7 voters instead of 3. A voter that falsely reports a proposal delays a
404 by that 1.5 s. The answer is still wrong if the first 4 voters to reply have not even seen the proposal. Only asking a third of all voters excludes that.

## A third of the voters

A quorum of n voters leaves out n - q, so any n - q + 1 include a signer. The unit test has 40 voters, of which the 12 outside the quorum answer at once and
the signers after 400 ms. A poll that ends with a majority of its answers sees only the 12.

| Option | Result |
|---|---|
| Poll a third for every refresh | Not built. Every save refreshes several times, and so does each server's first read: 62 calls and new links instead of 7, at 150 voters |
| Poll a third only if the file is still missing after the small poll | Chosen. A real 404 takes two round trips instead of one. A file that was just saved is almost always found by the first |
| Draw the third at random each time | Not built. A server would open links to every voter. The order is drawn once for each process |
| Answer 503 while any voter reports a proposal | Not built. One liar, or a stalled epoch, would turn every 404 into a 503 |

The two kinds of poll have their own goroutines, so a save does not queue behind a flood of misses. A large poll is followed by 1 ms of delay for each voter that it asked.
With so many voters asked, one that claims a false epoch is in most polls and would add 1.5 s to each. A claim is now dropped as soon as its claimant answers without
a proof. A review then showed that one that withholds the answer, or always reports a proposal, added 1.5 s to every miss on the 40% of servers whose fixed order
held it. It now moves to the end of the order after one such poll. Ignoring it instead would have weakened the intersection if it was honest and slow.

I first used the large poll for every directory listing, which limited a serial crawl to 16 directories a second at 150 voters. Only a listing that would be a 404 uses it now, so
one of an existing directory can still lack a file saved a moment before.

**Remaining weakness.** The intersection may be a Byzantine voter alone; excluding that takes two thirds of the voters. A signer that has not received the
certificate 1.5 s after the poll also leaves a wrong 404. The client library's `Refresh`, which precedes `ls`, uses the small poll on three operators.
