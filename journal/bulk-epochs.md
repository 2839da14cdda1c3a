# Large change sets on slow links

## The problem

On 150 machines in three sites (600 servers, round trips of 40 to 100 ms), 32 concurrent changes of
650 KB each never certified an epoch: round 27 after 70 s, round 66 after 4 minutes. One server sent 377 MB
of submissions. A 3.5 MB set had certified in round 0 on loopback, and a million simulated schedules had
passed, because neither has a bandwidth limit. The round count was the clue: with growing timeouts, round 66
takes hours to reach.

## Causes

These come from reading the code. `TestBulkChangesAreCertifiedOverCongestedLinks` then reproduced the
livelock with 9 voters on 150 KB/s uplinks. They were not confirmed one by one on the real machines.

1. A proposer that is uploading answers probes late. It was suspected and its round skipped, and skipped
   rounds did not make the timeout grow. The limit of n skips was 150.
2. The timeout assumed 25 MiB/s, and learned nothing from one epoch to the next.
3. Halfway through the allowance, every voter without the change set fetched it from the proposer.
4. A submitter widened to another voter after 0.3 s, and at once when a pool was full.

## Changes, on that test (12 changes, virtual time)

| State | Time to certify all | Copies sent of each change |
|---|---|---|
| Before | Not within 60 s; at round 11 to 14 | 200 |
| No skip during a large proposal, at most 16 skips, halved proposals, fetches from peers, slower retries | 58 s in 1 of 4 runs, otherwise not within 60 s | 94 to 107 |
| Also an allowance that grows eightfold and outlasts the epoch (chosen) | 22 s in all 6 runs | 25 |

I expected the second row to be enough. It was not, because halving the proposal also halves its
allowance, and each epoch then found the right timeout again from the start, with the abandoned uploads
still in the links. The minimum is 9 copies.

My first rotation of fetches could miss the proposer for good among 4 voters. With one silent voter and
one that the proposer wrongly suspected, round after round stalled. The simulator found it (seed 1273037 at the time), and `TestFetchReachesTheProposer`
keeps it. Every second fetch now goes to the proposer. Three fetches a round, the third to the proposer,
raised the copies to 35 to 49, above the test's limit of 36. Two, with one rate for all large answers,
give 17 to 22 s and 22 to 31 copies.

On the real machines the fix gave about 4,300 files/s from 8 publishers, with every epoch in round 0.
That misses the target of 5,000: epochs took 4 to 9 s with servers at a fifth of a core.

A larger model on virtual time (49 voters, 8 MiB/s uplinks, 90 ms round trip, no CPU cost) certified 32 changes of
600 KB from 16 submitters in 22 s.

## The cost

A Byzantine proposer can name a 4 MiB set and send nothing, which holds its round for 12 s among 150
voters, or up to 40 s once the allowance has grown. Before, it was 4 s. An allowance that follows bytes
actually received would remove that, and needs the change set in authenticated pieces. The same pieces
would let relays forward before they have the whole set.

## Starvation

With 8 publishers on the real machines, one waited 3 minutes while the others were certified. Each epoch has a
new proposer, which took changes in order of arrival, so the same slow submitter could be last every time.
Pools are now ordered by the publication's last valid epoch, which is signed and survives resubmission.
That explanation and the fix were not checked on those machines. A change that arrives after the proposal still waits.
