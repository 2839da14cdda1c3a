# After reads by epoch, a client returned replaced bytes

Found by the command-line tester, a model (`cli/stale-read-after-epoch-read`). A long-lived Go client did so in a healthy mesh.

**Cause.** It asked holders to confirm the path of a superseded version. Their true 409 counted as a false claim, so their next claims were ignored,
and the last attempt used the cache unconfirmed.

**Fix.** A superseded version is read without a path. Before the last attempt, a cached resolution is replaced by a server's. Dropping the path from
every read by epoch was rejected: the holder's 409 also reveals the retirement of a cached version whose bytes another path has.

**Test.** `TestReadsByEpochDoNotDisableThePathConfirmation`. It failed on 420af68.

**Script.** Passes: 0 of 15 reads return a replaced version. It also passes with `--control`.

**Cost.** None: such reads send fewer requests.
