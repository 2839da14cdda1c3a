# Python: xarray mixed two epochs of one URL

**Found by** the connectors tester, a model: `connectors/xarray-mixes-two-epochs`. The difference of two datasets from one URL and two epochs was zero.

**Cause.** `xarray.backends.api._chunk_ds` derives the Dask keys from the URL, the engine and the caller's options. It asks neither the store nor the
file system, and takes a modification time only for a local path. With equal keys, Dask merges the two graphs before any read.

**Fix.** xarray creates the file system before it calls that function. The constructor wraps it, and the wrapper adds a random token for a `mirrormesh://` URL only.
An earlier verdict, that no fix exists, assumed that a patch must change the keys of other URLs.

| Rejected | Why |
|---|---|
| A token on the file system | It has one. xarray does not use it |
| Write the epoch into the caller's `storage_options` | They are `None` in this case |
| An xarray backend | `open_zarr` names its engine itself |
| Keep one epoch for a URL in a process | The second `open_zarr` would silently return old data |
| The epoch as the token | The function does not receive the file system |

**Tests.** `test_url_opens_each_epoch_as_a_distinct_dataset`, seen to fail, and `test_local_dataset_keeps_its_dask_keys`.

**Kerchunk.** [Reference URLs](xarray-reference-url-mixes-epochs.md) had the same fault.

**Cost.** Dask shares no chunks between two openings of one URL. The function is private: a release of xarray that renames it brings the bug back, so the manual's example still passes the epoch. Tested with 2026.9.0.
