# `get -r` into an earlier copy never named a retired file

**Found by** a model tester: `use/update-hides-retired-file`. The update of a tagged version exited 0 after a file of it was retired and purged.

**Cause.** A correct local file counted as unchanged before anything looked at its retirement.

**Fix.** It is reported as for an empty OUTPUT, with exit code 4, also in a dry run. The local file stays: it may be the last copy. `verify` warns of it, and still exits 0, as documented.

**Test.** `TestUpdateNamesARetiredFileThatTheCopyHas` failed without the fix.

**Cost.** A timer that mirrors such a version needs `--skip-retired`.
