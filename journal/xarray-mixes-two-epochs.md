# Python: xarray mixes two epochs of one URL (open)

**Found by** the connectors tester, a model: `connectors/xarray-mixes-two-epochs`. The difference of two datasets from one URL and two epochs is zero.

**Cause.** `xarray.backends.api._chunk_ds` derives the Dask keys from the URL, the engine and the caller's options. It asks neither the store nor the
file system, and takes a modification time only for a local path. With equal keys, Dask merges the two graphs before any read.

**Options.**

| Option | Why not |
|---|---|
| A token on the file system | It has one. xarray does not use it |
| Write the epoch into the caller's `storage_options` | They are `None` in this case |
| An xarray backend | `open_zarr` names its engine itself |
| Keep one epoch for a URL in a process | The second `open_zarr` would silently return old data, and the difference would still be zero |
| Patch xarray or Dask at import | It changes other programs' keys, and breaks with their releases |

No fix exists in this package. The manual's example passes the epoch, and `test_manual_opens_each_epoch_as_a_distinct_dataset` runs it; it failed with the earlier
example. `test_url_opens_each_epoch_as_a_distinct_dataset` is expected to fail. The script still shows the bug, and its control passes.
