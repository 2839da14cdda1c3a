# A zip file inside a .tar.gz hid the key after it

**Found by** the third publish tester, a model. `publish` saved an 80 KB .tar.gz with a private key.

**Cause.** A stored deflate block exposed the inner zip's directory. The search took the file for a zip, and cut the gzip stream at the first member.

**Fix.** The search of the stream ends at the first member only if that member starts the file.

**Test.** `TestZipInAStoredBlockHidesNoKeyOfItsGzipStream`, seen to fail.

**Cost.** A zip file that follows other data is expanded twice, each time within the limit of 256 MiB.
