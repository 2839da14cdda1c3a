# Python: a chained URL lost its epoch when pickled

**Found by** the connectors tester, a model: `connectors/python-chained-url-loses-epoch`.

**Cause.** The outer file system serializes only its own arguments, which lacked the epoch that the inner one had selected.

**Fix.** `_get_kwargs_from_urls` adds an empty dictionary to the options. The outer file system keeps it, and the inner one fills it with its archive ID and epoch.
Returning the epoch itself was rejected, because that method does not see the caller's `archive` or `epoch`.

The first version broke `zip::`: fsspec raises `TypeError` when an option from the URL differs from the caller's, and an unpickled zip file system
passes the filled dictionary. The script showed that, and the test with `dir::` had not. The empty dictionary therefore compares as not different.

**Tests.** `test_chained_url_keeps_its_epoch` failed before the fix. `test_zip_file_and_copied_options_keep_their_epoch` covers the `TypeError`. The script and its control pass.

**Left.** `fsspec.filesystem("dir", target_protocol="mirrormesh")` parses no URL, so the caller must put `epoch` in `target_options`.
