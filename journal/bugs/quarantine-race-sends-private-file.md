# A restored adopter sent a private file to a read that overlapped its quarantine

Found by the second storage reviewer, a model. With 16 concurrent reads, about 1 in 10 [restored links](restored-link-serves-private-file.md) was sent whole.

**Cause.** A copy was verified only while it still had the object's name. The first failed read moved it to `quarantine/`, so the others took it for an adopted file.

**Fix.** Only a file that was found in an adopted tree when it was opened is sent unverified.

**Test**, seen to fail without the fix: `TestOpenCopyStaysUntrustedAfterItsQuarantine`. The script passes with and without `--control`.

**Cost.** None.
