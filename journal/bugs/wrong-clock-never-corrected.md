# A wrong clock was never corrected

**Found by** the trust tester, a model (`trust/wrong-clock-never-corrected`). The cause, the fix and the tests are in
[non-voters-set-header-time](non-voters-set-header-time.md).

**Script:** passes, with and without `--control`, and with `LAYOUT=three-prefixes`.
