# rclone over S3 saved a listing in place of a directory

**Found by** a tester of the known limits, a model: `known/rclone-s3-directory-without-slash`.

**Cause.** rclone 1.60 sends `HEAD` with no S3 header to learn whether a path is a file, and follows the 301 to the listing.

**Fix.** A `HEAD` of a directory without its slash gets 404 if the user agent is rclone. Both its backends then list the directory. Other clients keep the redirect.

**Test.** `TestRcloneDoesNotTakeADirectoryForAFile` failed before the fix.

**Left.** rclone with another `--user-agent` is not recognized.

**Script.** It passes, and so does its control.
