# The documented backup lacked adopted files

Found by the third operations tester, a model: `operations3/backup-omits-adopted-files`.

**Cause.** The manual said that any copy of the data directory holds the server's files. An adopted file is a symbolic link there.

**Fix.** The procedure now follows links. With `tar -h`, the restored directory had all 20 files as regular files, and served them.
Its first request exceeded the script's timeout of 2 s. Another run, without diagnostics, read 19 of 20.
The unchanged script uses the old procedure, so it still shows.

**Test.** `TestTheDocumentedBackupRestoresAdoptedFiles` takes the options of `tar` from the manual, erases 5 real servers and the adopted tree, and restores the adopter's backup.
It failed without the manual's sentence on links. `rsync -L` is not run.
