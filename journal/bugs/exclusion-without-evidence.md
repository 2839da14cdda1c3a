# An exclusion whose evidence no server could show

Found by the trust tester, a model (`trust/exclusion-without-evidence`). Evidence sent to `POST /v1/changes` excluded a server, and
`GET /v1/evidence/ID` was 404 everywhere.

**Cause.** Evidence flowed from gossip to the voter, and never back. Only gossip keeps and serves it.

**Fix.** `storeCertifiedEvidence` follows the ledger. When the membership changes, it gives gossip the evidence and vote conflicts of the
change sets. At the start it reads the 32 retained sets, which covers a crash after a commit. Servers that skip the epoch get it from gossip.

Rejected: submitting in the route's handler, which a proposer bypasses; and in the voter's commit, which misses epochs applied by catch-up and
would put a disk sync on the voter's loop.

**Test.** `TestEvidenceOfCertifiedChangesReachesGossip` covers the new function, before the start and while running. It cannot be run against the
old code, and it does not cover the call in `run.go`. The script does: 404 on 4 servers before, 200 on all after, and 200 with `--control`.

**Cost.** A read of the change set in each epoch that alters the membership. Evidence of an exclusion more than 32 epochs before the upgrade stays lost.
