# Python: a prefetching cache returned wrong bytes

**Found by** the connectors tester, a model: `connectors/python-prefetch-cache-wrong-bytes`. With `cache_type="background"`, 11 to 15 of
30 trials returned wrong bytes and none was correct, with no fault.

**Cause.** fsspec's prefetching caches call `_fetch_range` from their own threads. The file object shared one response and one offset
between them, so two threads read one socket, and a closed descriptor's number was reused by another request.

**Fix.** A reading thread takes the download out of the file object with an atomic `list.pop`, and puts it back afterwards. A thread that
finds none starts its own. A lock was rejected: a fork or an interrupt can leave it held, and it would serialize the prefetch. Each frame
also carries its request's random ID, so a response cannot be taken for another's.

**Tests.** `test_every_cache_type_returns_the_bytes`, `test_concurrent_fetches_of_one_file` and `test_response_of_another_request_is_rejected`
in `python/tests/test_caches.py`. All three failed before the fix. The script has 30 of 30 trials correct, and so has its control.

**Cost.** 8 bytes a frame. Time was not measured.
