# A name of only dots or spaces crashed `verify` and `get -r --delete`

**Found by** the clients tester, a model: `clients/dot-name-overflows-stack`.

**Symptom.** An extra top-level directory `...` overflowed the stack. An extra file of that name was reported as `.`, and failed every deletion.

**Cause.** The set of expected paths holds the root, `.`. `foldName` trims dots and spaces, so `...` was taken for another spelling of the root, which was then walked again.

**Fix.** The root is left out of the folded names. The collision detector, the other user of `foldName`, never sees the root. There is no cost.

**Test.** `TestNameOfDotsOrSpacesIsNotTheRoot`.
