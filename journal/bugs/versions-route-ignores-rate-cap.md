# `POST /v1/versions` ignored the bandwidth cap

**Found by** the trust tester, a model: `trust/versions-route-ignores-rate-cap`. It sent 35 to 50 MB/s under a cap of 100 kB/s.

**Cause.** Every `POST` except the query was unpaced.

**Fix.** Only the three documented routes are: uploads, changes and challenges. Those were [paced later](rate-cap-omits-answers.md).

**Test.** `TestOnlySavesAndChallengesNeedNoAdmission` failed before the fix.

**Script.** It passes, and so does its control.
