# A full server listed retired files as missing

Found by the storage tester, a model: `storage/retired-file-counts-as-missing`. `status` then reported healthy files at risk.

**Cause.** Only a scan of its shard removes a retired ID, and a full server ran no repair that would scan.

**Fix.** When the manifest changes, the follower looks up each tracked missing ID and the oldest one of each backlog, and scans the shards of those that are retired.
Scanning every incomplete shard at each epoch was rejected, since a full server may have thousands.

**Test**, seen to fail at 420af68: `TestFullServerStopsListingRetiredFiles`.

**Script.** It passes, with and without `--control`.

**Cost.** On a server that lacks files, up to about 1,300 lookups and one for each shard with a backlog, for each new manifest. Not measured.
