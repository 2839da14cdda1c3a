# `get` of a long path failed through a proxy

**Found by** the third clients tester, a model. Squid and nginx refused every request for a Chinese path of 3,100 bytes.

**Cause.** The URL named the path, so that the holder could confirm it. Its encoding exceeded 8,000 bytes.

**Fix.** A path whose encoding exceeds 7,000 bytes is left out of the request, and is looked up for each read instead of taken from the cache.

**Test.** `TestLongPathIsReadAndConfirmedThroughAProxy`, seen to fail without either half.

**Cost.** One more round trip for each repeated read of such a path.
