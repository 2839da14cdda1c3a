# A client's cache keeps an abandoned fork

A documented limit, examined by the fixer of the ledger, a model. It stays open (`TestKnownIssueClientCacheKeepsAnAbandonedFork`).

**Symptom.** A client whose cached checkpoint is from a fork gets a verification error from the archive's servers. With the same voters it ends by itself: in the test's fixture, reads failed with the archive
at the cached epoch and the next, and succeeded at the one after. By reading, it lasts if the archive changed its voters before the cached epoch, until the cache is deleted or the archive file has that epoch.

**Why no general fix exists.** The client holds one certified header and receives a conflicting one. The test's two meshes are interchangeable, so a client that leaves the fork for the archive also leaves the archive for the fork.
It would then report a saved file as absent, where it now fails. The cache exists so that no server can return a client to an older epoch, and a fork is often the longer history.

| Considered | Why not |
|---|---|
| Start again from the archive file if no server extends the cache | A client that reaches only a restored founder is rolled back |
| Follow the later header time | An isolated fork has the current time too |
| The servers' rule: a change of the cached voters prevails | It needs the epoch that appointed those voters, or an earlier term of the same voters lets former keys move the client. A server has that in its membership, and a reader's checkpoint does not. It would cover only forks that kept their voters while the archive changed them. Not built |
| Follow a quorum of the cached voters' signed statements | Restored voters would sign them for the fork too |

No fix can exist for the tested case, whose two histories are interchangeable. For a fork that kept voters which the archive replaced, a fix is left to try: the third row.
