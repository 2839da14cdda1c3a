# The manual's curl command emptied a file at the stable address

**Found by** the clients tester, a model: `clients4/curl-update-empties-file-at-address`. `curl -fR -z` saved the empty body of a 302, and exited 0.

**Cause.** The manual's two curl commands lacked `-L`, and no test ran them.

**Fix.** Both have it. A file that was emptied has a later date and gets 304, so it must be deleted, as after an interrupt. [Refusing such dates](wget-keeps-truncated-file.md) to curl was rejected.

**Test.** `TestStableAddressRedirectsOnlyToNearUsableMirrors` runs both commands, and failed with the earlier ones.

**Cost.** None.

**Script.** It passes, and so does its control.
