# A cut-off server answered 304 for a copy of a later version

**Found by** a model, in one [run of the history load](../history-load-runs.md).

**Cause.** For a path with one version, any later date in `If-Modified-Since` gets 304. A cut-off server took a path for such a one although it had been replaced three times.
Under a pinned URL, that leaves the client with the wrong version.

**Fix.** In an unconfirmed answer, only the exact date gets 304.

**Test.** `TestIsolatedServerValidatesOnlyTheExactDate`, seen to fail without the fix.

**Cost.** Without a quorum, a client that sends the time of its download gets the file again. For a live path, a cut-off server now sends its [stale version](stale-answers-beside-one-cut-off-server.md),
marked as unconfirmed, to a client that has a later one, as it already did for a path with several versions. Rejected: 503, since reads need no quorum.
