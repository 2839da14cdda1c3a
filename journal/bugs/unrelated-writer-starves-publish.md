# Writers of other paths blocked a large update

**Found by** the publish tester, a model. A `publish` of one new and 20,000 unchanged files exited 5 after 44 s, while three publishers added other paths to the directory.

**Cause.** A regression of [preconditions](concurrent-publishers-mix-a-directory.md). Where the source paths exceed 16 KiB, each range covers a run of them, and any path in between.

**Fix.** After two refusals for paths that cannot be a conflict, each range holds one source path, for as many as fit. The client still checks all of them before and after the change.

| Rejected | Why |
|---|---|
| Split the range at the named path | The next path falls in another of hundreds of ranges |
| One range for each file | The format allows 1,024 |
| Narrow after the first refusal | A single unrelated save would remove the protection |

**Cost.** An update can be saved after a change of an uncovered file. [Reservations have since replaced this fix](narrowed-precondition-mixes-a-directory.md#reservations).

**Tests.** `TestWriterBetweenSourcePathsBlocksNoUpdate`, seen to fail without the fix, and `TestOneUnrelatedChangeKeepsThePrecondition`. The tester's update took 3.7 s with the fix (one run).
