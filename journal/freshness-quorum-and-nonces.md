# A quorum, or a nonce, in each freshness certificate

The author of this entry and of its tests is a model. Another model had found both wrong answers by reading.

## Voters below a quorum denied a change

With 5, 6, 8 or 9 voters, 2f + 1 that were cut off just after their commits could sign the old epoch, and could not certify the new one.
`TestVotersBelowAQuorumStopDenyingTheEpochOfTheirLock` showed every read unmarked for all four sizes.

| Option | Verdict |
|---|---|
| A lock ends statements after 4 s, as with a sole signer | A proposer that hides its certificate would mark reads. Rejected |
| A voter with an old lock signs only statements that need a quorum | Keeps unmarked reads with 3 of 5 voters. It needs another kind of statement and a second collection. Not built |
| **A certificate needs a quorum** | No new mechanism, and every certificate of four or more voters also proves its header |

**Cost.** Unmarked reads now end where saves end. 5 voters tolerate 1 outage instead of 2, 6 tolerate 1 instead of 3, and 150 tolerate 49 instead of 51. Nothing changes for 3f + 1.
Beyond that, files are still served with a mark, and a miss is a 503.

## A cut-off quorum denied a change of `--no-wait`

A cut-off quorum with a liar, or with a voter that cannot store its vote, signs and does not certify. Its correct voters see exactly what they see beside a hidden
certificate. `--no-wait` returned at the certificate, so that quorum proved "not found" for as long as the partition lasted.
`TestQuorumThatDeniesAnEpochPreventsItsAcknowledgement` has that schedule with real signers. `TestNoWaitChangeDoesNotReturnWhileAQuorumDeniesIt` showed a successful `Publish`, and a verified `ErrNotFound` 4 s later.

**Wrong guess:** that either hidden certificates must mark reads, or this must stay. The voters cannot tell the two cases apart, and the command can.

| Option | Verdict |
|---|---|
| A lock ends statements after 4 s | One lying proposer marks every read. Rejected |
| A statement names its signer's lock, and a reader marks an answer if f + 1 do | The same |
| **`--no-wait` collects the acknowledgements, and omits only the sleep** | No new rule. The model already shows that each statement of an earlier epoch ends within the acknowledged wait, which is at most 4 s |

**Cost.** One round trip to a server and one from there to a quorum, as a command without readers already has: 180 to 300 ms on the reference network, by calculation.
If the quorum is lost just after the certificate, `--no-wait` now fails after 45 s like any command, with a message that names the epoch which has the change.
The 4 s themselves are the flag's purpose: a certificate that exists cannot be recalled.

## One fast clock permitted a replay

`TestOneFastClockPermitsNoReplay` collected a statement from a voter that was an hour ahead. An hour later it was a valid certificate, for 1, 2 and 3 voters.

| Option | Verdict |
|---|---|
| Two signers | No help for a sole voter, and two of two stop with one outage |
| An acknowledgement names the highest signed expiry, and the command compares its own clock | A clock that was once a year ahead would block commands for a year |
| **Such certificates always have the verifier's nonce** | Without a nonce, a verifier gets the same bytes from a fast clock earlier as from a correct clock now |

A client's archive file may name one voter of an archive that has 150, or the reverse. So each query has a fallback nonce, and the server decides. With 32 bytes, the misses of a
client without a certificate sent 17% more than those of a healthy one, above the test's 12.5%. With 16 bytes they pass.

**Cost.** A new client's first lookup at a server without a vote takes a round trip to a voter, and may wait for the import of that voter's newest epoch. The first lookups of an outage
wait up to 2 s instead of 1 s. Batches of 250 ms would have delayed every new client, so they follow each other's end here. The effect on throughput was not measured.

A nonce statement lasts 2 s by the voter's rules, so a sole signer stops at 2 s after its lock, and later requests wait for the epoch. The test that read for 2 s beside a lock without
a certificate now certifies it after 3 s, and reads for 5 s.

The model of deadlines has a mutation for each of the two rules, and one for the lock of a sole signer.

## Commands waited for their own reads

`retire`, `tag` and admin commands read through the readers' functions, which ask for a certificate with a lifetime. That was the demand for which they then waited.

| Option | Verdict |
|---|---|
| Another read path for commands | They use about ten of those functions. Not built |
| An instant certificate for each query | Each would wait for a batch of 250 ms. Not built |
| **`Options.IsOneCommand`: one instant certificate covers the next 2.5 s** | A command need reflect only what had returned before it began |

With 4 voters on a loaded machine, in one run each, `retire` took 3.99 s before and 0.09 s after, and `admin purge` 3.97 and 0.20 s.
A long-lived library client cannot use that, so its `Retire` still waits.

## Two refusals that stay

- A change that timed out, and is certified between the next command's plan and its certificate, is a conflict. The plan cannot tell it from a concurrent command with the same key, whose change it must not undo.
- A publication is valid for `ValidEpochCount` epochs, which also bounds the table of fences. A validity in time would need another bound for that table. The command signs a new one until its timeout.
