# Wrong clocks stopped saving

**Found by** the consensus tester, a model (`consensus/wrong-clocks-stop-saving`). The cause, the fix and the tests are in
[non-voters-set-header-time](non-voters-set-header-time.md).

**Script:** passes, with and without `--control`, and with `--case=half`.
