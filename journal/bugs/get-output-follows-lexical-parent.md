# `get -o LINK/../FILE` replaced another file

**Found by** the clients tester, a model: `clients4/get-output-follows-lexical-parent`. The command exited 0, replaced the FILE beside the link, and did not write the one beside its target.

**Cause.** Package `filepath` removes `LINK/..` lexically.

**Fix.** A path is resolved up to its last `..` first. `export`, `init`, `join` and `adopt` had the same mistake, also for `../DIRECTORY` under a linked `$PWD`. `publish` and `verify` already resolved their paths.

**Tests.** `TestOutputPathFollowsALinkBeforeItsParent` and `TestAbsolutePathLeavesALinkAsTheSystemDoes` failed without the fix.

**Cost.** `ABSENT/../FILE` is now an error, as in other programs.

**Script.** It passes, and so does its control.
