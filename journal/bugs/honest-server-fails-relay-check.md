# An honest server failed an audit for withholding gossip

Found by a model that ran the multi-process tests on a heavily loaded machine. In `TestAFalseRepairerIsDistrustedAndReplaced`, one auditor logged `outcome=withholding` once for an honest server.
Every mesh test fails on such a line.

**Cause.** The relay check accepted only the attestation that it had sent, or the auditor's latest one at the time of the answer. If the auditor signed two more meanwhile,
and the peer served the first of them, neither matched. That this happened in the failed run is inferred: the log has no served sequence number.

**Fix.** The check also accepts any validly signed attestation of the same incarnation with a greater sequence number.

**Test**, seen failing without the fix: `TestRelayCheckPassesWhileTheAuditorSignsFurtherAttestations`. The test of forged and outdated answers is unchanged.

**Cost.** One signature check when the served attestation differs from the sent one.
