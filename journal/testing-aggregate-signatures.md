# Testing aggregate signatures, `--no-wait` and Restart

A model that wrote none of these changes reviewed and tested them: [aggregates](aggregate-signatures.md) (15afe856, 35c63162), the acknowledgements of `--no-wait` (0850eb6a),
and Restart's queries and the build allowance (a73c91ad).

## Former voters could halt any archive

`certificate.Decide` halts a server when more than f of its own voters have signed another history. It verifies that history's certificates with the voter sets that the history itself supplies.
That is sound for Ed25519, where the key is the voter. An aggregate is verified with a second list of keys, and the bitmap was then read as signatures of the voters in the first.

So a quorum of any past voter set, such as the founder's first key alone, could certify a transition that lists the present voters beside BLS keys of its own. One aggregate then
counted as "signed by 4 of the 4 voters", and each server that compares with it would halt until a recovery. The archive needed neither 100 voters nor format 4. No release has this bug.
I found it by listing each call that verifies with keys that the own history has not certified. It is reproduced on `Decide`, with a chain that verifies from the genesis as a server requires, and not on processes.

| Option | Result |
|---|---|
| Count each signer whose key equals its registered one | Unsound, by reasoning: one further signer with a rogue key cancels the registered keys. The test has this case |
| Count no aggregate | A real fork among 100 voters would halt nobody |
| Put proofs of possession into transitions | 192 bytes and 2.6 ms for each key, and the proof does not show that the server chose the key |
| **Count an aggregate only if the own history has the key of every signer** (a8625e1a) | All four cases of `TestFormerVotersCannotHaltAnArchiveWithAForgedAggregate` halted before, and now report |

The cost: an aggregate with a signer whose key was registered only in the fork counts for nobody. The fork's first transition is signed by common voters, so it still halts a server once the server can tell that it conflicts.

## The changed test

`TestChangeReturnsAfterTheWaitOfAQuorum` is **right to require the query for waits, but it was less strict.** The absent query had also shown that `NoWait` skips the sleep, and nothing replaced that.

| Mutation of `WaitUntilVisible` | As changed | Now |
|---|---|---|
| `NoWait` sleeps like any command | It passes, as does each test of `client` with "Wait" in its name | Fails: the call must return sooner after its last query than the signed wait of 4 s |
| `NoWait` returns at the certificate | Not run | Fails, as does `TestNoWaitChangeDoesNotReturnWhileAQuorumDeniesIt` |

## What held

| Subject | Method | Finding |
|---|---|---|
| Rogue keys in the own history | Reading, existing tests | Each registration proves possession for one server and archive, and checks the subgroup and infinity |
| Domains | Reading; a new vector of prepares in place of commits | The signed bytes have the archive, the message type, the vote type, and the epoch with its generation |
| Points and bitmaps | Four new vectors: a coordinate plus the modulus, a zero sum, a sum outside the subgroup, a signer past the last voter | Go and JavaScript refuse each |
| Duplicate keys | Reading | They need the private key, so only colluding voters can share or cancel one |
| Faulty shares | Reading, existing tests | The Ed25519 signature remains, so no share decides a quorum |
| Restart | Reading, and run 5 | The choice of receivers changes no rule for finishing, and every awaited voter gets its turn |
| The build allowance | Reading | It only times a round, and still grows without a bound |

## Real processes

One run each, on loopback, under the default policy, on 32 cores with a load average of 115 to 230. Go and JavaScript accepted all 11 checks of save certificates, among them one written by release 29ef398 before the upgrade and again after the recovery.

| Run | Servers | Result |
|---|---|---|
| 1. Release 29ef398 in format 3, new programs, `admin upgrade` with 5 voters stopped | 103 | 96 keys within 3 s, in 2 transitions, beside a save. The other 5 registered on their return |
| 2. Recorder: two voters equivocate; 15 killed, 12 paused, 12 disks emptied; partitions without a quorum; all killed | 103 | No violation in 147 epochs. Both cheats were excluded on evidence, which left 99 voters that still aggregate. My script's `heal` failed, so the two partitions overlapped until I healed them |
| 3. 72 machines restored from snapshots fork; recovery, `recover accept` and `recover merge` | 101 | The other 29 halted within 2 s, for an aggregate of 67. The recovery started, and the merge restored the lost file. My limit of 3 minutes stopped the last `publish`, whose file was saved. After a restart: a key rotation, a standby, a removal, and a save whose quorum needed a voter without a key |
| 4. From `init` to 102 voters; a key rotation, a standby, an emptied disk | 103 | Every voter had a key when the last had claimed its vote. Both new voters registered |
| 5. Recorder: 31 voters restart beside a partition of 31; 97 restart under flapping partitions and pauses; 30 disks emptied; a split | 102 | No violation in 169 epochs. A save with `--no-wait` took 1 s after the flapping, and 4 s after the split |

## Limits that remain

- **An aggregate names its signers, but excludes none.** A voter can also send a share for another header than its Ed25519 vote. Two conflicting certificates halt servers, and nobody can extract a double vote from their aggregates. The product never did that from separate signatures either.
- **A genesis has no proofs of possession.** Its author could hold the aggregation keys of the voters that it lists. `init` writes none; only the test network does.
- **The larger side of a fork halts late.** In run 3 none of the 72 had halted after 38 s. With equal epochs they learn of the other side only by a random comparison, once a minute, and a halted server sends its proof to nobody. That is the documented rule, and older than aggregates.
- Go checks the subgroup of the sum of keys, and JavaScript that of each key. They can differ only on keys that no registration accepts.
