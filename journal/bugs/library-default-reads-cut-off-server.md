# The Go library's default returned a cut-off server's old version

**Found by** a model tester: the list of promises had it as a limit. The answer was marked, though other servers were current.

**Cause.** The search for a certificate was [an option](../regressions-of-format-4.md), so that a new client of a mesh without a quorum sent no further request. With the option, a client that had once been marked never searched again until a certificate arrived.

**Fix.** Every lookup without a certificate searches. The client's existing bound applies: no search within 10 s of a failed one or of a failed renewal. Reads that share the lookup wait for its search. `SearchesBeforeMark` has no effect, and stays so that programs compile.

The search also left out servers that seemed down, as a slow one does once a hedge has overtaken it. A near cut-off server then hid the only current one, in 50 of 100 runs of
`TestSiteCachePassesAnIsolatedServerForItsClients`. Such servers now fill the sample's free slots.

**Test.** `TestNewReaderPrefersAConfirmedAnswerToAnIsolatedServer`, now with the default options. `TestReadsWithoutACertificateSendNoMoreThanInAHealthyMesh` allowed a new client no request beyond a healthy one's, which no search can meet.
It now leaves out the 8 queries of one search, and keeps its other limits.

**Cost.** Without a quorum, a first read of 3 MiB from 7 servers sends 12 requests in place of 4, with 1 KB more, and waits up to 2 s if servers are silent. 300 warm reads send 331 in place of a healthy mesh's 321.
