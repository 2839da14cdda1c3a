# A large file kept a full server from repairing a small one

Found by the storage review's tester, a model: `storage-review/large-file-blocks-full-server-repair`. A full server with 2 MB available left a 1 kB file at 2 holders,
because a 5 MB file of the same shard did not fit.

**Cause.** No file was oversized on a full server, and [such a server](full-server-never-refetches.md) fetches all that a shard lacks, or only what it has lost.

**Fix.** In a shard of `Plan.Required`, a file above the available space is oversized on a full server too. The others are fetched and claimed.
The displacer left out every shard with an oversized file, so that alone would have ended displacement for them. It counts such a shard if it would fit
after every possible displacement, and counts the missing files of a claimed shard.

**Rejected.** Oversized files in every shard of a full server: with no space left, every new file would be one, and the inventory's list is bounded.
Flagging a shard of which the server can store nothing: in the one run of that version, [the full disks](repair-stalls-on-full-disks.md) left 6 files at 3 copies.
Without it, 4 of 4 runs left none. That script fails now and then anyway, so the runs do not establish the cause.

**Tests.** `TestFullServerRepairsASmallFileBesideOneThatDoesNotFit` and `TestSurplusIsDisplacedForAnOversizedFileOnlyIfItThenFits` each fail without their half of the fix.

**Script.** It passes: the file is fetched after 13 s. So does its control.

**Limit.** Files that each fit, but not together, are fetched only once a displacement has made the space.
