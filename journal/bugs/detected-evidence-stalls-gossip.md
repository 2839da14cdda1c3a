# Storing detected evidence stalled all gossip

**Found by** a tester, a model, from reading.

**Cause.** A server that detected two conflicting attestations synced the evidence to disk under the mutex that every incoming attestation needs. On a stalled disk it then accepted none.

**Fix.** The evidence takes effect under the mutex, and is written after it. Only the message that revealed it waits.

**Test.** `TestStalledWriteOfDetectedEvidenceDelaysNoOtherAttestation` failed without the fix. It was not run on real processes.

**Cost.** None.
