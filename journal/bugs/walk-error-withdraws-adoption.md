# One failed open withdrew an adopted tree

Found by the fourth operations tester, a model. After one `EMFILE` in a walk, a server deleted 100 links, forgot their hashes, and filled its quota with second copies.

**Cause.** The walk took every indexed file that it had not visited for deleted.

**Fix.** It keeps the links and hashes at and below a path that fails, unless that path is absent or its permissions refuse the server.

**Test**, seen to fail without the fix: `TestReadErrorOfADirectoryWithdrawsNoFileBelowIt`. The script passes with and without `--control`.

**Cost.** A file that changes there is withdrawn only by a later walk or a failed verification.
