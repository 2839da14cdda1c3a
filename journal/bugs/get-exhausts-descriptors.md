# `get -r` and `publish` exhausted the open file limit

**Found by** the clients tester, a model: `clients/get-exhausts-descriptors`. With 64 servers and a limit of 1,024, `get -r` failed with "too many open files".

**Cause.** The pool kept over 1,024 idle connections, whatever the limit.

**Fix.** The descriptor budget, which was added for servers, bounds the pool to 1/32 of the limit. The script passed with that change alone.
`TestIdleConnectionsFollowTheOpenFileLimit` fails if the bound is the former constant.

**The same mistake in `publish`.** The tester saw it once at a limit of 512. It reproduced with 30,000 files and 64 servers.
`net/http` kept 16 idle connections for each server without a total, and 16 batches ran 128 transfers each.
The idle ones have the same budget, and `upload.Link` admits at most an eighth of the limit. The same publish then succeeded.
`TestIdleUploadConnectionsAreBounded` and `TestSmallUploadsStayWithinTheDescriptorBudget` failed before that fix.

**Rejected.** Closing idle connections after `EMFILE` and retrying: every call that opens a file would need it.

**Script.** It passes, and so does its control.

**Cost.** Under a limit below 65,536, connections are reused less. Under one below 16,384, fewer uploads run at once. Not measured.
