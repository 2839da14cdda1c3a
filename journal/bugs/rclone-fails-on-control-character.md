# The manual's rclone command failed beside a name with a control character

**Found by** the clients tester, a model: `clients4/rclone-fails-on-control-character`. It copied 0 of 3 files, and exited 1.

**Cause.** XML cannot hold such a name, and with `--s3-provider Other` rclone does not ask for URL encoding.

**Fix.** Both commands have `--s3-list-url-encode=true`.

**Test.** `TestManualCommandsSaveUnusualFiles` failed with the earlier command.

**Cost.** None.

**Script.** It passes, and so does its control.
