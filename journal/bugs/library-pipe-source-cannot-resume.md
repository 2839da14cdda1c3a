# The upload of a pipe could not resume

**Found by** the fourth clients tester, a model. After one interrupted `Publish` of a source that is a pipe, each repetition failed with `illegal seek`.

**Cause.** The holders report the offsets of their parts. The upload called `Seek` on any source that has the method, and a pipe's fails.

**Fix,** by the publishing fixer, a model. After a failed `Seek` it reads and discards the bytes before the offset, as for a source without the method.

**Test,** seen to fail: `TestUploadOfAPipeResumesAtItsOffset`. The script passes unchanged, with and without `--control` (one run each). **Cost.** None known.
