# `doctor` passed a proxy that limits or refuses uploads

Found by the operations tester, a model (`operations/doctor-passes-upload-limit`).

**Cause.** The probe had 2 MiB, and every outcome but 413 passed.

**Fix.** The probe announces the largest file and sends 8 KiB. Only the server's own refusal of those bytes passes. No answer, 429 and 5xx are warnings,
since a proxy that buffers and a server that starts give those. Sending a large body was rejected: any size leaves larger limits unseen.

**Test.** `TestProxyCheckPassesOnlyIfUploadsReachTheServer` failed in 4 of 6 cases before the fix.

**Script.** Passes, with and without `--control`.

**Cost.** A proxy that buffers requests takes 10 s and gets a warning. A limit that a proxy applies only while it streams a body is not seen.
