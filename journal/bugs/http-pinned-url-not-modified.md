# 304 for the pinned URL of a replaced first version

**Found by** the connectors tester, a model: `connectors/http-pinned-url-not-modified`. `curl -z` and `wget -N` kept version 2 when asked for version 1.

**Cause.** A later date validated a version that replaced nothing, even if it had a successor.

**Fix.** A conditional request that names an epoch also resolves the path's latest version. Unless that is the same one, only the exact date gives 304.

**Test.** `TestLaterDateDoesNotValidateAReplacedFirstVersion` failed before the fix.

**Cost.** One more lookup for such a request.

**Script.** It passes, and so does its control.
