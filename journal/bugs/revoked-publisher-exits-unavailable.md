# `publish` asked for a retry after its key was revoked

Seen by the third operations tester, a model: a revocation during the upload gave exit code 5.

**Cause.** Only the plan checked the key. The holders' refusals counted as too few receipts, which is temporary.

**Fix.** Each attempt checks the key in the certified membership that it already fetched. A holder's refusal alone still ends nothing.

**Test**, seen to fail without the fix: `TestRevocationDuringAnUploadIsNoTemporaryError`.
On real processes with `--timeout 10s`, for 1 and 30,000 files, `publish` exited 5 after 9.0 and 8.4 s. It now exits 1 after 1.2 and 1.3 s.

**Cost.** None.
