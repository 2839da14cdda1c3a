# Some directory markers made a bucket impossible to import

**Found by** a model tester. An empty `raw` beside `raw/a`, or a `raw/` of one byte, failed the command.

**Cause.** Only empty keys with a final slash counted as markers.

**Fix.** An empty object with keys below it is left out. `--skip-special` leaves out, and names, keys that cannot be paths.

**Test.** `TestBucketImportSavesWhatTheStoreServes`.

**Cost.** The names of the directories are kept, on disk above 16,384.
