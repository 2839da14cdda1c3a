# A new reader settled in another region

Found by a developer, a model, with [the library against 600 servers in virtual time](../lookups-of-new-clients.md).

**Symptom.** About 6 of 190 new clients sent every lookup and read to another continent, for as long as they ran. The others hedged 300 ms late in their first two seconds.

**Cause.** A server holds a lookup until it has a freshness certificate. On a connection that another request had opened, that delay became the only sample of the reader's region.
No request then went there, and probes counted only for a region without samples. The same delay set the deviation of all timeouts, which falls by a sixteenth with each response.

**Fix.** A lookup starts from the handshake or the region's round trip. The first delay counts in timeouts only until a response has a smaller one.
A region with fewer than three samples is probed, and a probe that takes under half of its round trip is a sample.

**Tests.** `TestHeldFirstAnswerKeepsTheReaderInItsRegion`, `TestHeldFirstAnswerDelaysHedgesOnlyUntilATimelyResponse` and `TestProbesCorrectARegionWhoseOnlySampleWasDelayed`, each seen failing without the fix.
None of 90 clients of the model then left its region.

**Cost.** Up to two more probes for each region a minute.
