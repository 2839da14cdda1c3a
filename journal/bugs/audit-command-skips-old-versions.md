# `audit` never sampled an old version

**Found by** the clients tester, a model: `clients3/audit-command-skips-old-versions`. It passed a server that had lost 200 deleted versions of 201 files.

**Cause.** It scanned only the live entries.

**Fix.** It scans every version that is not retired.

**Tests.** `TestAuditSamplesEveryVersionThatIsNotRetired` failed without the fix.

**Cost.** The scan also fetches the pages of old and retired versions.
