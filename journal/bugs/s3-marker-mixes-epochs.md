# The pages of ListObjects showed different epochs

**Found by** the journal of 420af68 (J28). A model reproduced it: a file that was moved between two pages was in neither.

**Cause.** The marker was the last key alone, so each page used the newest epoch.

**Fix.** `NextMarker` is the last key, a tab, `//` and the epoch. No key has `//`, so any other marker is still a key.

**Test.** `TestS3MarkerStaysInOneEpoch` failed without the fix. The script passes, and so does its control. The paginator of boto3 passes `TestS3ClientsListAndReadTheArchive`.

**Cost.** A server of 420af68 takes the marker for a key. It gave the same pages as for the plain key in 13 of 13 cases. By reading, it
can skip a key that is the last one plus a control character and more, and it refuses a marker above 4,096 bytes.

**Left.** A client that ignores `NextMarker` sends the same request as one that starts a new listing at that key, so no server can tell its epoch.
