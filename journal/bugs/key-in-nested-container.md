# `publish` missed a key in nested containers

**Found by** models, as the remainders of [two](key-guard-reads-whole-files.md) [fixes](key-after-truncated-gzip-is-published.md): a zip file inside another, and plain text after a truncated gzip stream inside compressed data.

**Cause.** Both searches needed random access, which only the outermost file has.

**Fix.** Each level is read once. The text search gets a copy of every byte, and a decoder starts at each gzip header or zip member's header. That also covers compressed members of a tar file and truncated zip files.
Each of four levels has its own 256 MiB: with one shared limit, an inner stream would hide a key that was found before. Buffering inner files was rejected, since it takes up to 256 MiB for each core.

**Open.** Every search has a limit: `TestKnownIssueKeyBeyondTheSearchDepthIsMissed`.

**Tests.** `TestKeyInNestedContainersIsFound` and two new cases of `TestKeyAfterATruncatedGzipStreamIsFound`, seen to fail without the fix.
On 4 servers, a dry run accepted the publisher's key in both forms before the fix, and refuses it now.

**Cost.** CPU seconds of `publish --dry-run`, old and new alternately, on 32 overloaded cores.

| File | Before | After |
|---|---|---|
| 512 MiB of random bytes | 1.28, 1.14, 1.13 | 1.35, 1.28, 1.32 |
| A tar file of 184 MiB with 40 gzip members | 0.48, 0.45, 0.51 | 3.96, 3.87, 4.01 |
