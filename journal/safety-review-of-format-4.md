# A review of format 4 against liars and wrong clocks

**Problem.** Tests on real processes had covered honest restores, partitions and kills. Nobody had tried lying voters, witnesses, mirrors or publishers, or wrong clocks.
The reviewer is a model that wrote none of the reviewed code. It read the code, and showed each suspicion with an in-process test that failed before the fix.

## Fixed

| Schedule | Effect | Cause and fix | Test |
|---|---|---|---|
| A reader whose clock is an hour behind has switched to nonces. A server answers its nonce with an hour-old expiry | An unmarked old version | The kind of the answer selected the check. Now the query does | `TestReaderWithAWrongClockRefusesAReplayInPlaceOfItsNonce` |
| Two queries start at one header. The second answer is later, and of a fork | The client left a verified history without an error | The proof of ancestry was for the older header. The client now asks again from its newest | `TestCrossedQueryDoesNotMoveTheClientToAnotherHistory` |
| A merge without a known last shared epoch, after `restore-versions` | It retired the restored versions again | The rule had been deleted with its test. Both are back | `TestRestoredVersionIsNoLostRetirement` |
| A witness's check of a change set fails once, as without a free descriptor | No save for as long as the test ran | A failed check ignored its sender for the round, and a sole voter ends no round while it awaits a witness. A fetch now permits another check | `TestWitnessRepeatsACheckThatHasFailed` |
| A lying voter relays a nonce certificate in place of an expiry, or one with the longest path | A correct server passed on a certificate that clients take for a lie | Each hop now checks the kind, and leaves room for later trees | `TestLyingRelayCannotMakeAServerPassOnAnInvalidCertificate` |

For crossed queries, checking only the signatures from the newest header would cost no round trip. It was rejected, because it accepts a fork of the same voters.
The repeat happens only if the answer is at least two epochs after a header that arrived meanwhile. Its frequency under load was not measured.

## Open

**Exclusion patterns have no bound on their cost** (`TestKnownIssueExclusionsHaveNoBoundOnTheirCost`). One valid pattern took 16 s for one path of 4,096 bytes, in one run on a shared machine, and a precondition may have 256.
Voters match them while they build and check a proposal. The stall of a running mesh was not reproduced.

| Option | Why it was not built |
|---|---|
| A smaller limit on the patterns | The cost also grows with the changed paths, which the publisher chooses |
| A budget for each check, beyond which a path counts as covered | Safe, but a set has up to 2,048 changes and compares each pair. It also needs a limit for each publisher in the pool |

**Former keys can block a draft** (`TestKnownIssueFormerKeysBlockTheDraftOfARecovery`). A draft supersedes every record that verifies from the genesis, so a forged one can use up the generations.
Ignoring records that the own header does not authorize would break the recovery of a server that has missed a rotation. [Fixed later](bugs/unfinished-recovery-is-completed-later.md#former-keys).

**A signature of a recovery does not expire** (`TestLimitUnfinishedRecoveryCanBeCompletedLater`). An expiry by epoch would also refuse a recovery to the holders of lost epochs. It was a limit in the threat model, and was [fixed later](bugs/unfinished-recovery-is-completed-later.md).

Seen by reading only:

- Tags and the junction rows of a stage have no limit but the size of a set. Fences have up to 4 MiB for each of the last `ValidEpochCount` epochs.
- A batch may name removed keys outside its publisher's prefixes. That defers another's later change by one epoch.
- A sole voter fetches a rival lock from only one of its holders. That matters only after a lost lock together with a lying witness.
- Among up to three voters, one clock that is ahead lets a lying server collect certificates for later. The threat model named only the reader's clock, and now names both.

## Ruled out by reading

| Suspicion | Why not |
|---|---|
| A voter skips a change of voters, and acknowledges without a wait | Its lock advances the signer first, so a quorum has seen the change |
| Former voters sign on after a change | The lock is reported after it is synced and before the commit, also when it is loaded |
| An old statement outlasts a recovery | The signers stop first, check their ledger again afterwards, and restart their services |
| A liar halts a server with genuine certificates, or with wrong header hashes | A conflict needs an inclusion proof, and an import checks the root before it reports one |
| The founder, or other former keys, halt current voters | Only signatures of own voters count, and over f are needed |
| A superseded record halts a later generation | A draft supersedes every record that a known one names |
| One lying witness of three forges a lock, or blocks a save | A lock has the voter's signature, and an unproven claim counts as silence |
| `ApplyCertified` differs from `Verify` | Both use `addPublication` and `computeResult`, and each conflict between batches is symmetric |
| A row exceeds its limits and fails every proposal | The longest keys and values of tags, stages and fences fit |
| A publisher fences, tags or commits outside its prefixes | Each is checked, a commit against the prefixes of its own epoch |

## Removed fault tests

The names of the tests before and after format 4 were compared, and seven removed tests were read whose code still had a use. Three faults had lost their coverage:
the restored version above, reads that consult a later epoch of another history (`TestReadsConsultNoEpochOfAnotherHistory`), and a purge beside an
abandoned ledger (`TestPurgeDeletesAnObjectThatAnAbandonedLedgerPins`). The product was right in the last two. The other removed tests were judged by their names and their authors' lists only.
