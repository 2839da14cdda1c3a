# A server that attested invented roots stayed verified

**Found by** the core tester, a model: `core3/conflicting-roots-stay-verified`. A mock mirror signed an invented root and header hash in each attestation, and was verified after 300 s.

**Cause.** A wrong root is evidence only beside the certified header's hash. Nothing compared that hash with the ledger.

**Fix.** An auditor whose ledger has another header for the attested epoch gives no pass. It waives that while a third of the online operators differ from it.

| Rejected | Why |
|---|---|
| Exclusion | An honest server can be on a fork |
| No waiver | Two halves of a fork would leave no server verified, and the stable address would have no mirror |
| A violation for each change of header within an epoch | Built, and it passed its test. One consistent lie escapes it |

**Tests.** `TestServerThatAttestsAnUncertifiedHeaderIsUnverified` failed without the fix. `TestBothHalvesOfAForkStayVerified` covers the waiver.

**Cost.** An honest server on a small fork is unverified until it leaves it.

**Invented epochs** escaped that comparison. An auditor whose ledger lacks the attested epoch now asks the voters for the newest one, and gives no pass if they rule it out.
That costs a poll in each such audit. A timeout on the ledger instead would let auditors with full disks fail the current servers.
`TestServerAheadOfItsAuditorsIsUnverifiedOnlyIfTheVotersDenyItsEpoch` failed without it.

**One of three operators** could waive the check alone, as the audit tester, a model, read from the code. It no longer can: `TestOneOfThreeOperatorsCannotWaiveTheHeaderCheck`.

**Without a confirmation** an invented epoch still passed, which was a recorded limit. The auditor now asks the server itself for that epoch's certificate, and gives no pass without it.
That costs one more request in such an audit. An honest server that is ahead but cannot send its chain in time fails that audit.
`TestServerMustProveItsEpochWhileTheVotersConfirmNone` failed without it, and `TestOnlyAPeerWithTheCertificateProvesALaterEpoch` covers the request. It was not run with a liar on real processes.

**Limit.** Nothing is compared for an epoch that the auditor's ledger has skipped. Nobody acts on an attested root.
