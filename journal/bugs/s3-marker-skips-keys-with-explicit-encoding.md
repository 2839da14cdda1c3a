# boto3 skipped keys with `EncodingType="url"`

**Found by** the serving reviewer, a model: `serving-review/s3-marker-skips-keys-with-explicit-encoding`. It listed 1,001 of 1,003 keys.

**Cause.** With that parameter, boto3 sends `NextMarker` back without decoding it. Since f140cbc every marker has an escaped tab, so the server took it for a later key.

**Fix.** The server also accepts the encoded marker. It has `//` too, so it is no key.

**Test.** `TestS3MarkerStaysInOneEpoch` failed without the fix.

**Cost.** None.

**Script.** It passes, and so does its control.
