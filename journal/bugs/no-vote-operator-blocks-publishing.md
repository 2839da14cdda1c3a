# An offline non-voting operator stopped publishing

**Found by** the consensus tester, a model (`consensus/no-vote-operator-blocks-publishing`): with 2 of 2 voters online, `publish` had "2 of 3" receipts.

**Cause.** The quorum of receipts counted every storing operator, while `--no-vote` promises that publishing does not wait for the operator.

**Fix,** in [format 3](../format-3.md). A quorum among the operators that may vote also suffices. The uploader still aims for the full quorum, and takes the
smaller one only when no transfer makes progress. The first version also gave up on a progressing holder after 2 s. That saved large files with
fewer copies although every server was online, and the test's slow reader showed it.

Rejected: lowering the count and accepting anybody's receipts. With one voter, a single lying mirror could then have "saved" a file alone.

**Tests,** seen to fail with the rule disabled: `TestReceiptsOfTheVotingOperatorsSuffice` and `TestUploadNeedsNoNonVotingOperator`.

**Script:** passes, with and without `--control`.

**Cost.** With fewer than five voting operators and the others offline, a file is saved with the copies that the archive would have needed without them: one for a sole voter.
Two promises conflicted here, and the one about receipts now counts the voting operators in that case.

One copy was too few: see [save-with-one-copy](save-with-one-copy.md).
