# `publish` missed a private key past 64 KiB, or in a compressed file

**Found by** a model, and listed as a known issue. On 4 servers, a dry run accepted the publisher's own key in a tar.gz file, in a zip file and at the end of a log.

**Cause.** The search read only each file's first 64 KiB, as text.

**Fix.** It reads every byte, and runs the patterns only where a delimiter of a private key starts. It decompresses gzip and zip, two levels deep and up to 256 MiB for each file.
A zip file's smallest members come first. Malformed compressed data is no error.
The search is a pass of its own, and no part of hashing: files are hashed batch by batch, so a refusal would follow the first certificates.

**False refusals.** A program that parses keys has both delimiters among its strings, so binary data between them counts only if base64 starts within 256 bytes.
In Debian's directory of system libraries, only GnuTLS is refused, whose self-tests embed private keys.

**Open.** Other compression, and anything past 256 MiB. Nested containers were [added later](key-in-nested-container.md).
No search can cover every encoding, and one without a limit would be many times slower than the hashing.

**Tests.** `TestPrivateKeyIsFoundAnywhereInAFile`, `TestOtherKeysHideNoMemberKey` and `TestDataWithoutAKeyIsAccepted` were seen to fail without the fix. The three files above are now refused.

**Cost.** CPU seconds of `publish --dry-run` for a file in the page cache, old and new alternately, with the digest that detects [rewrites](rewrite-with-same-size-and-time.md).
The 32 cores were heavily overloaded. A source that exceeds the page cache is read from its disk once more, which was not measured.

| File | Before | After |
|---|---|---|
| 1 GiB of random bytes | 1.23, 1.27, 1.28 | 1.94, 1.99, 1.86 |
| 1 GiB of CSV | 1.12, 1.03, 1.05 | 1.36, 1.39, 1.35 |
| That CSV as 432 MiB of gzip | 0.45, 0.41, 0.41 | 3.13, 3.16, 3.05 |
