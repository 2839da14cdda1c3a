# A directory of retired files was absent or empty

**Found by** a tester, and fixed by another model.

**Symptom.** Python raised `FileNotFoundError` or returned an empty list, listings answered 404, and `get` without `-r` exited 3. Over S3 the listing was empty,
so `rclone copy` exited 0 without a file. Only `Snapshot.Stat` looked for retired paths, and two commands asked it after a miss.

**Fix.** `manifest.FindRetiredPath` is the only rule. The library's listing and a mirror's catalog call it when a directory has no live file, and every interface passes their error on.
A first draft ignored the path itself. A live file that had taken the directory's name was then retired for `ls` in Python and s3fs.

| Client | Now |
|---|---|
| fsspec, Zarr, xarray | `RetiredError`, which is no `OSError`. A key that was never written is still absent, so a sparse array keeps its fill values |
| s3fs | An `OSError` that is no `FileNotFoundError`, unless it has cached the parent's listing |
| wget, rclone | Fail with `Gone`. An S3 sync used to empty the copy and exit 0; it now deletes nothing, as over HTTP |

**Rejected.** Listing retired names in the parent, which would fail every copy of the parent. Keeping the empty S3 listing, which is true but reads as success.

**Cost.** The miss of a deleted directory reads all of its entries, as its recursive listing did. Summaries have no count of retired paths, and adding one would change the manifest's format.
The miss of a file, and of a directory that a later epoch created, reads the pages that it read before.
