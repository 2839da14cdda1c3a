# Restart: voting after a disk that may be old

## The problem

A restored backup looks like a healthy disk. If the voter signs again in a round where its earlier
process signed, it loses its vote, and with other faults the mesh can fork. The design answers with two
queries of the voters and an abstention from two rounds. Its model did not cover membership changes.

## The designed rule is unsafe across a voter change

The abstention ends at round 0 of epoch e+1. The argument is that a quorum at position (e, r)
intersects, in an honest voter, any quorum that has signed in e+1. That holds only if e and e+1 have
the same voters. I found this while writing that argument into a comment, and then scripted it:

1. Voters A, B, C, D. Epoch e replaces D by its standby E. C and D miss the certificate.
2. A, B and E certify several epochs, and A proposes in the next one.
3. A loses its disk. A, C and D are a quorum of the old set, and all say "epoch e". Restart finishes.
4. A catches up, is past its abstention, and proposes another header in the same round.

That is one fault among 4 voters, within the model. `TestRestartRepeatsAfterAVoterChange` fails with
`no-double-signature` when the fix is removed.

| Option | Verdict |
|---|---|
| Repeat Restart on every voter change | Safe, but all 150 voters would exchange 45,000 queries and skip three rounds at each takeover |
| Ask for a larger quorum | Fails at n=4, where it would need every voter |
| Repeat it only if the epoch in which Restart finished changes the voters, or is skipped over (chosen) | Costs nothing otherwise |

A server that becomes a voter also runs Restart: with an old disk, it cannot know that it has not
been one for a long time.

## Adopting a lock needs its change set

"It adopts the highest lock" can stall the mesh for good. After a power loss, a Byzantine voter shows
every restarting voter a prepare certificate whose change set nobody kept. All lock a header that nobody
can propose. The design avoids this by storing the change set before each prepare, which is one more
sync on the path of every save. Instead, a lock is adopted only with a valid change set, and both are
synced together. An answer whose change set has not arrived does not count.

My first version limited each voter to 3 fetches a round. The simulator found the flaw in 2 of 150,000
schedules (first: seed 40916 at the time): lose those 3 replies, and Restart never ends, because the round
cannot end without the restarting voter. Fetches are now limited by rate.
`TestRestartOutlastsLostChangeSets` keeps the schedule.

## Prepares are not written to disk

Every start abstains from the round on its disk and the next one, so a record of prepares would never
be read. The state is the round's entry and the lock, and an epoch in round 0 costs one sync of it.
It lives in two files that are overwritten in turn: one `fdatasync`, where a temporary file with a rename
takes two syncs. The mean was 7 ms with 150 servers on one busy disk. The rename variant was not measured.

## A whole-mesh start

Everyone abstains from rounds 0 and 1, and from round 0 of the next epoch. Waiting those out would take
3.5 s. An abstaining voter instead times out at once, and an abstaining proposer tells everyone.
`mirrormesh-testnet up` with 150 voters returned, ready to publish, after 5 s including key generation and process start.
