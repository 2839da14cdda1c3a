# A lagging server refused replaced versions by hash

**Found by** the third core tester, a model (`core3/full-server-refuses-old-versions`). A server with a full disk missed one epoch. It then refused a replaced version that it stored, also as its only holder.

**Cause.** A server that is behind proves a hash in the newest manifest before it serves it. It looked only at the path's current version.

**Fix,** by the ledger fixer, a model. It looks up the version that its own index names. At a path that a peer names, it examines the newest 64 versions. An epoch in the peer's answer would need a new method.

**Test,** seen to fail: `TestLaggingServerResolvesAReplacedVersionByHash`. The script passes with and without `--control`.

**Cost.** Up to 64 lookups in place of one, for each path, while a server is behind. Not timed. A version that was added after the ledger's epoch and has 64 successors is still 503 there.
