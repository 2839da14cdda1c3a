# `--exclude survey/private/` protected nothing

**Found by** a model tester: `field2/exclude-by-local-path-has-no-effect`. With the path that a shell completes, `publish` made the directory public and `get --delete` deleted it. Both exited 0.

**Cause.** A pattern is relative to the top of the tree, and only its syntax was checked.

**Fix.** `ExcludeGuard` derives the other readings of each pattern: a local, bucket or archive path, literal brackets, the other Unicode normalization, a comma-separated list, and surrounding white space.
A file that one of them matches, and no pattern does, stops the command before it is published, replaced or deleted. The message has the pattern that works. A pattern that matches a single-file source is refused too.

| Rejected option | Why |
|---|---|
| Refuse every pattern that matches nothing | A standing `--exclude '*.tmp'` rightly matches nothing on most days |
| Apply the other readings silently | A pattern would mean different things in different working directories |
| Look the literal path up on the disk | It misses `survey/private/*.csv`, nested names, buckets and paths of the archive |

**Limits.** A misspelled name names nothing and is accepted. So is one in another letter case, unless the file system ignores case and the pattern is a whole path.

**Tests.** `TestPublishRefusesAnExcludeThatNamesAFileWithoutMatchingIt`, `TestExcludeInAnotherCaseIsRefusedWhereTheFileSystemIgnoresCase` and `TestGetKeepsAFileThatAnExcludeNamesWithoutMatchingIt` failed without the fix.

**Cost.** If a pattern has another reading, `publish` iterates its list of files once more.
