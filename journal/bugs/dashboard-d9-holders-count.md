# `holders` counted too few holders during a repair

Seen once by the dashboard tester, a model: 4, 4, 5, 2, 3, 3, 4, 5 within 30 s.

**Cause.** A pass names the claim that it sampled by a digest. A client had only each server's latest attestation. So a server that had gained a shard
since its last audits counted for none of its files. Servers remember earlier claims.

**Fix.** `/v1/attestations` also has the earlier attestations whose claims the latest passes name. They are signed, and released clients accept them,
up to twice the number of servers in all. Taking a server's own count was rejected, since it is unsigned.

**Measured** on 12 real servers at `--accelerate 4`, with 4 killed, about once a second, one run each:

| Program | `holders` | `/v1/holders` |
|---|---|---|
| Before | 7 5 3 1 1 1 2 3 3 3 3 2 4 5 | 7 5 4 4 4 4 4 4 4 4 4 4 5 5 |
| After | 7 5 5 5 4 4 4 4 4 4 5 5 5 5 | 7 5 5 5 5 4 4 4 4 4 5 5 5 5 |

**Test.** `TestClientKeepsHolderCreditWhileAClaimGrows` fails if no earlier attestation is kept.
Another model saw that too. The tests of the API passed when the route omitted those attestations, so it added `TestAttestationsIncludeTheAuditedPredecessors`, which fails then.

**Cost.** A server keeps up to 7 more attestations of each server whose claim changed in the last 90 s. The count stays low if all servers asked run an earlier release.
