# Behind nginx, rclone omitted directories with a colon

**Found by** the connectors tester, a model: `connectors/rclone-omits-colon-directory-behind-nginx`.

**Cause.** rclone requests such a directory as `./NAME/`, and ignores links that do not resolve below that path. nginx removes the `.` segment, so the server could not see it.

**Fix.** For rclone, each entry has one link for each position where that segment could have been, up to seven. rclone keeps exactly one. A change to the documented proxy
configuration was rejected, since it would not protect existing mirrors.

**Test.** `TestRcloneFindsOneLinkWhicheverPathAProxyHasNormalized` failed before the fix.

**Left.** rclone with another `--user-agent` is not recognized.

**Script.** It passes, and so does its control.
