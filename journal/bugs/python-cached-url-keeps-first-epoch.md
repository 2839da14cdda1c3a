# Python: each cached URL read the epoch of its thread's first one

**Found by** the clients tester, a model: `clients/python-cached-url-keeps-first-epoch`.

**Symptom.** After one `simplecache::mirrormesh://` URL, a file that was published later raised `FileNotFoundError` through a new URL. `filecache::` and `blockcache::` did the same.

**Cause.** fsspec reuses an outer file system whose options are equal, and with it the inner one.

| Option | Result |
|---|---|
| A unique token for each URL | Not built. Each URL would get an empty temporary cache, which fsspec keeps until the process ends |
| Select the epoch while the URL is parsed | Chosen. URLs share an instance exactly if they have the same archive and epoch |

**Fix.** `_get_kwargs_from_urls` selects the epoch of a chained URL. fsspec passes it no storage options, so it reads them from the frame of `_un_chain`.

**Cost.** Without `epoch`, a cached URL searches for the newest epoch once, as a plain one does, and so fails during an outage. The default temporary cache starts empty in each epoch, and stays until the process ends.

**Tests.** `test_each_cached_url_reads_the_newest_epoch`, and `test_urls_of_one_epoch_share_a_cache` against the rejected option.

**A related fault,** from reading fsspec. With one `cache_storage`, `blockcache::` added the blocks of a new version to the sparse file of an old one, and `check_files` merges the two block lists.
The fix above would have exposed that within one process. Such an open now raises `ArchiveError`. Emptying the file was rejected, since another process may have mapped it. The test is `test_block_cache_never_mixes_two_versions`.
