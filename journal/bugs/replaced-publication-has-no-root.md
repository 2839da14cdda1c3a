# A publication that was replaced at once had no manifest root and no certificate

**Found by** a model, and listed as a known issue.

**Cause.** A client could obtain only the certificate of a server's newest epoch, in which the file was no longer live.

**Fix.** `/v1/chain` takes `until=EPOCH`. `publish` verifies that chain from the genesis, and `FetchSaveCertificateAt` proves the files under its root, whose pages servers keep for some minutes.
Rejected: a certificate that proves a past version under the newest root, which the released verifiers would refuse.
Servers of earlier releases ignore the parameter. Among only those, the result has no root, as before.

**Tests.** `TestReplacedPublicationHasAManifestRootAndACertificate`, seen to fail without the fix, and `TestSaveCertificateOfAnEpochBetweenChangesOfVoters`.
Of 120 concurrent replacements of one path on 4 servers, 5 got no certificate before the fix, and none after it (one run each).

**Cost.** One chain from the genesis, only after such a replacement. Not measured.
