# A gateway kept every listed entry in memory

**Found by** a model tester: `serving/gateway-listings-leak-memory`. Under a cap of 1 GiB, a gateway and the stable address died after about 700 listings of 5,000 files.

**Cause.** `FileOrder` linked every listed file to the next, and bounded only the map into that list. One entry that stayed in the map kept all later ones reachable.

**Fix.** The order is a ring of 16,384 files, and the map holds positions. A read-ahead whose position has been overwritten continues in the order of the manifest.

**Test.** `TestRepeatedListingsKeepABoundedNumberOfFiles` fails without the fix. The script passes: 44 to 50 MiB in 1,000 listings.

**Cost.** A directory that is listed repeatedly now displaces older listings. That changes only the order of read-ahead.
