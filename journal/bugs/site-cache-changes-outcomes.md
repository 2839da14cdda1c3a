# Behind a site cache, a lost file, an outage and a missing quorum ended otherwise

**Found by** a model tester: four scripts, on a machine that reaches only the gateway.

**Cause.** The client took every failure at the gateway as a reason to use the mirrors, for good.

| Script | Symptom | Cause |
|---|---|---|
| `site-cache-mount-serves-retired-file` | A mount kept serving a retired file, and `diff` failed | The membership was never asked of the gateway |
| `site-cache-needs-quorum` | Exit 5 without a quorum | An answer without a certificate was discarded |
| `site-cache-lost-file-ends-get` | 1,962 of 1,999 available files arrived | A span had no status, so its failure was the gateway's |
| `site-cache-outage-ends-get` | 24 of 300 files arrived after an outage of 8 s | The gateway's bytes were no progress, and no retry returned to it |

**Fix.** The gateway is one more server. Its unconfirmed answer leads to the usual search, which it also runs for its clients. Each attempt of a read asks it and then the mirrors (`read/range_read.go`).
It answers 410 if the first span of a request has failed while mirrors answer. A status for each span would have needed a new route and both versions in every client; with the 410, old and new programs read through each other.

**Test.** Those of `client/site_cache_outcome_test.go`.

**Cost.** Up to two further requests to the gateway for each lost file, and one lookup. With a site cache, the files that an outage has failed are repeated one by one, 64 at a time. A hash that is absent still needs the mirrors, for its poll.
