# GDAL's /vsis3/ could not read at the stable address, and s3cmd downloads every file again

**Found by** public reports on other software, repeated by a model with GDAL 3.13 and s3cmd. A model tester also saw `s5cmd sync --delete` empty its copy after a 410 or a 503, and exit 0.

**Cause.** Anonymous `/vsis3/` sends the same request as `/vsicurl/`, and ignores `Location`. s3cmd takes an ETag for an MD5, which the manifest lacks. s5cmd takes a failed listing for an empty one.

**Fix.** A redirect to GDAL also has S3's `TemporaryRedirect` document, so the stable address relays none of its bytes. **s3cmd is not fixed.** An ETag with a hyphen silences it, but it then compares only sizes, as with `--no-check-md5`, which kept the old bytes of a replaced file. A needless download is the safer result. No server can stop s5cmd, so the manual warns of it.

**Tests.** `TestAnonymousGDALFollowsTheStableAddressOverS3`. `TestKnownIssueEntityTagIsNoMD5` shows what is open.

**Cost.** About 200 bytes for each redirect to GDAL.
