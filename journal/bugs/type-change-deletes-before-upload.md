# When a directory became a file, `publish` deleted before it uploaded

**Found** by the clients tester, a model. After an interruption during that upload, the directory had a new index and neither
version of the table.

**Cause.** A file that must follow a deletion was hashed, uploaded and certified only afterwards.

**Fix.** Such files are uploaded before the replacements and deletions, and their receipts are kept, so only one certification
follows. If the receipts have expired by then, the holders are asked again, and need no bytes. Rejected: certifying the
replacements with those files, which leaves one epoch with an old index and deleted parts instead. The rules allow no single epoch
for both.

**Test.** `TestFileThatReplacesADirectoryIsUploadedBeforeTheDeletion`, seen to fail without the fix.
`clients/type-change-deletes-before-upload` passes, unchanged, with and without `--control` (one run each).

**Cost.** None. An interruption between the two epochs still leaves the file missing until the command is repeated.
