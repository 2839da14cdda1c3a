# One full server kept another's drain from finishing

Found by the second storage reviewer, a model. Among 6 operators, one was full when 48 files were published. A drain waited for those files until its timeout.

**Cause.** A full server that lacks over 16 new files holds its inventory's epoch back, and lists none. The drain's check ignored that epoch, and so waited for a copy that the server could not take.

**Fix.** A full server provides no copy of a file that it does not claim, if it has said so since the drain began.

**Test**, seen to fail without the fix: `TestDrainDoesNotWaitForAFullServerThatLacksTheFile`. The script passes with and without `--control`.

**Cost.** Such a drain ends with one holder fewer, as it did beside a full server that lacks up to 16 files.
