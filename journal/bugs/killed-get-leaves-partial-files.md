# A killed `get -r` left partial files that no repetition removed

**Found by** the clients tester, a model: `clients/killed-get-leaves-partial-files`.

**Symptom.** After SIGKILL and a successful repetition, up to 68 `.part` files remained, so `verify` and `publish --bag` exited 6.

**Cause.** A commit renames the partial file to a random name and then to its final name. No later run could tell whose the random name was.

**Fix.** A private name starts with the shared partial name, which identifies the file and its version. Once every file is complete, `get -r` removes the partial files of those versions that existed when it reached their directory.
Removing all partial files was rejected: another `get` into the same directory would start again. An intermediate name without a random part was rejected: two runs could commit each other's incomplete file.

**Cost.** One listing of each local directory, and its path in memory. A partial file of a version that the archive has since replaced still needs `--delete`, and `get` without `-r` lists no directory.

**Test.** `TestCompleteDownloadRemovesThePartialFilesOfKilledRuns`. The script had 0 of 8 failures after the fix.
