# Python's `fs.get` and `mount` used another directory for a path with `..`

**Found by** a model tester: `clients/python-get-overwrites-other-directory` and `clients/mount-uses-lexical-parent`. `fs.get` replaced the reader's files beside the link, and `mount` mounted the wrong directory.

**Cause.** The bridge, `mount` and the storage option `archive` removed `LINK/..` lexically, as [`get` once did](get-output-follows-lexical-parent.md). So did the users of `--config`, `--keys` and `MIRRORMESH_CACHE`.

**Fix.** Python resolves a path up to its last `..`, and the bridge refuses any other. The root command resolves every flag that is one local path, and `mount` its mount point.

Four suspicions of that tester about `fs.get` were right too:

| Symptom | Fix |
|---|---|
| Files had the umask and the user from the bridge's start | A download starts a new bridge if those have changed |
| A directory name that the bridge cannot encode sent the files to the working directory | Python saves them itself |
| A cancelled download still renamed its queued files over those of a later one | After a cancellation it replaces no file |
| Where the file system ignores case, `readme` replaced `README` | The download fails, as `get -r` does |

The test of the second found a further loss. With a callback or `maxdepth`, `fs.get("survey", DIRECTORY, recursive=True)` wrote into DIRECTORY itself, over its files,
since fsspec finds a parent by its slash, and so drops the name of a top-level path. A top-level file was misplaced too. fsspec now gets paths with a leading slash.

**Tests.** Those of `test_local_files.py`, `TestSaveRefusesNamesThatTheFileSystemEquates` and `TestCancelledDownloadReplacesNoFile` failed without the fix. `TestPathFlagsLeaveALinkAsTheSystemDoes` covers the flags.

**Cost.** One read of the umask for each `fs.get`.
