# Zarr over S3 fills a retired chunk after a listing (open)

**Found by** the connectors tester, a model: `connectors/s3-zarr-fills-retired-chunk`.

**Cause.** s3fs answers "not found" from its cached listing of the parent, and sends no request that could get `Gone`. S3 has no way to list a key as withdrawn.

**Options.** Listing retired keys would make every `rclone copy` of such a directory fail. Listing them only for s3fs would make each Parquet dataset with a retired
part unreadable, and would publish retired names. No response header turns the cache off.

The manual's setting is therefore `use_listings_cache=False`, and `test_retired_file_is_not_absent` checks it. `test_retired_file_is_not_absent_with_the_listings_cache` is expected to fail.
The script uses the default, and still shows the bug.

**No fix can exist** in a server whose listings omit retired files. In s3fs 2026.9.0, `_lsdir` caches every complete listing that is not empty, whatever its headers, and `_info` then raises from
`_ls_from_cache` without a request. The listing is thus the server's only input, and it is the same for a retired chunk and an unwritten one unless it has the retired name. As a key or as a common prefix, that name
reaches every `ls` and `glob`. The Python package is not loaded in such a process.
