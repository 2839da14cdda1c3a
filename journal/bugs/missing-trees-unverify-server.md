# A mirror without trees stayed unverified

Found by the fourth operations tester, a model. A mirror was restored with only `objects`, or lost one of two adopted copies of a snapshot. It then failed the public read of nearly every audit.

**Cause.** A read fails without the tree, and rebuilt only that one. A walk deleted the tree with a link, and linked the duplicate without one.

**Fix.** A read that finds no tree, and a start without `holdings.state`, rebuild every absent tree. A walk builds the tree before it links a duplicate.

**Tests**, seen to fail without the fix: `TestEveryAbsentTreeIsRebuilt` and `TestDuplicateOfAWithdrawnFileGetsATree`. The script passes with and without `--control`.

**Cost.** The rebuild reads those files at the disk's speed, and their reads fail until it reaches them. It stops at the volume's reserve.
