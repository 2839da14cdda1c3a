# Zarr over S3 fills a retired chunk after a listing (open)

**Found by** the connectors tester, a model: `connectors/s3-zarr-fills-retired-chunk`.

**Cause.** s3fs answers "not found" from its cached listing of the parent, and sends no request that could get `Gone`. S3 has no way to list a key as withdrawn.

**Options.** Listing retired keys would make every `rclone copy` of such a directory fail. Listing them only for s3fs would make each Parquet dataset with a retired
part unreadable, and would publish retired names. No response header turns the cache off.

The manual's setting is therefore `use_listings_cache=False`, and `test_retired_file_is_not_absent` checks it. `test_retired_file_is_not_absent_with_the_listings_cache` is expected to fail.
The script uses the default, and still shows the bug.
