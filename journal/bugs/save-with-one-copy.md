# Format 3 confirmed a save with one copy

**Found by** the consensus reviewer, a model (`consensus-review/save-with-one-copy`): a sole voter whose three mirrors were stopped saved a file, and one disk failure lost it.
The release refused that publication.

**Cause.** The [second quorum of receipts](no-vote-operator-blocks-publishing.md) had no lower bound, and is 1 for one voter.

**Fix.** It counts only with receipts from at least two operators. Any operator's may be the second. The error says "has 1 of 2", and `status` prints
"Publishing BLOCKED" while the operators that are online cannot form either quorum.

Rejected: a bound of three, with which one offline non-voter would again stop two voters. Also rejected: a warning, which protects no data.

**Tests:** `TestReceiptsOfTheVotingOperatorsSuffice`, whose case for a sole voter's receipt asserted the bug and was seen to fail once reversed, and `TestUploadToASoleVoterNeedsASecondCopy`.

**Cost.** A sole voter cannot save files while all other operators are offline. With two to four voters a save can still have 2 or 3 copies where the full quorum is 3 or 4.

**Script:** passes, with and without `--control`.
