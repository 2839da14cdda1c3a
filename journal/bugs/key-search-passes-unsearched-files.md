# The search for private keys passed files that it had not read to their end

**Found by** a model tester, and listed as a known issue. A key after 256 MiB of a `.tar.gz`, in a fifth level of compression or in an `.xz` file was published without a word.

**Cause.** The search ended at its limits as it does at the end of a file, and the cache then recorded the file as clean.

**Fix.** Each file has a coverage, which the hash cache keeps. A tar stream and the small members of a zip file are searched to their end, since a backup has its keys anywhere.
The depth limit is 8, and a file that reaches it is refused. Every other file that was not searched to its end is named in a warning, and counted in `--json`.

| Rejected option | Why |
|---|---|
| Search every stream to its end | The search reads 110 to 130 MB/s of expanded data on one core, so a `.fastq.gz` of 300 GB would take 40 minutes for no key |
| Refuse every file that was not searched to its end | Large compressed data is ordinary, so owners would always pass the flag |
| The inflater of klauspost/compress | 123 to 130 MB/s, against 112 to 131 for the standard library's |
| Open xz | Its decoder allocates the dictionary that the file asks for, 64 MiB for `xz -9`, in each of the concurrent searches |

**Still open.** Such a file is published after its warning: `TestKnownIssueKeyInUnopenedCompressionIsNotFound`. Keys that are not PEM, and compression inside other formats, are neither found nor reported.

**Tests.** `TestKeyAtAnyDepthIsFoundOrItsFileIsTooDeep`, `TestArchiveIsSearchedBeyondTheLimitOfAStream`, `TestUnopenedDataMakesTheCoveragePartial`, `TestCachedFileIsStillListedAsUnsearched` and `TestPublishReportsFilesThatItCannotSearchAndRefusesDeepNesting`.

**Cost.** The first scan of a `.tar.gz` of 429 MiB, 974 MiB expanded, took 12.6 to 13.8 s instead of 3.7 to 4.1 s, on a loaded machine. It grows with the expanded size. An unchanged file is not searched again.
