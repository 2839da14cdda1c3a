# A relayed upload onto full servers ends with fewer than seven holders

`TestPartitionsLeaveNoExtraHoldersAndBlockNoSave` ended with six audited holders when its save was [relayed](upload-relay.md#small-batches).
There are two causes, and one is fixed. The author and the testers are models. The runs had `minRelayedBytes` at 64 KiB, on a loaded machine, and waited 40 s for the holders.

| | Failed runs | Files below seven holders in a failed run, of 80 |
|---|---|---|
| Before | 3 of 6 | At least 10 in each of the two that I read |
| Only a receipt protects a shard | 2 of 12 | 1 |

## Fixed: a refused upload prevented eviction

A shard was kept for an hour after the server had looked up any offered object of it, even one that it then refused for lack of space.
A push stops at its first refused object, but a job looks up all objects of a request first. So one failed attempt could protect most surplus shards, whose eviction was to make room for it.

Now only a receipt protects them. The pin already keeps the offered objects while the upload runs. `TestOnlyAReceiptKeepsASurplusShardFromEviction` fails without the fix.

## Open: a full server accepts an upload, but fetches no new file

A server is full with less than a twentieth of its space, at most 256 MiB, available. It still accepts an upload that fits, but starts no routine copy.
A relayed batch goes to four holders, and relies on routine copies for the rest. With seven full servers, `TestKnownIssueFullServersMissARelayedUpload` gets exactly four copies of each file, where a push makes seven.
In a larger mesh the next rank takes over the whole shard while the full server keeps its incomplete copy, which fills further servers.

| Option | Why it is not built |
|---|---|
| A full server fetches the new files of its claimed shards if they fit | A server that returns from an outage would use up the margin that is reserved for lost files and emergencies |
| The publisher also gives each full holder of the seven a job, and waits for it | Probably the right one. The directory does not say which servers are full, so it needs a new field |
