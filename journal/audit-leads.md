# Leads on audits

Testers, who are models, listed these from reading. The fixes were shown in the package's simulated mesh, not on real processes.

| Lead | Result |
|---|---|
| A cheat that attests a huge epoch and answers 410 escapes the repeated public read | Reproduced: one that refused a quarter of its files stayed verified for 40 simulated minutes. The read is now repeated until the auditor's own ledger retires the file. `TestServerThatCallsLiveFilesRetiredStaysUnverified`, seen to fail. An auditor that is behind and drew a retired file gives no pass until it catches up |
| Witness queries share the operator's challenge budget | Reproduced, and given their own budget. `TestWitnessQueriesLeaveTheChallengeBudget`, seen to fail |
| A double vote does not bar the operator of an excluded key | By reading, fixed in format 3 (`Editor.Exclude`) |
| A removed key spends its operator's `invalidReportCount` | By reading, fixed by `findAccount` |
| `POST /v1/challenge` ignores `trusted_proxies` | By reading, false: the gateway replaces `RemoteAddr` before its fallback |
| An auditor with a full disk keeps its old manifest, and fails healthy servers 90 s after a retirement | [Reproduced and fixed](bugs/full-disk-auditor-fails-servers.md) |
| No evidence arrived over a link of 2,000 bytes/s | Below the documented 1 Mbit/s, which [was measured](exclusion-at-low-bandwidth.md). Not run again |
| A server contacts any address that a member attests | [Reproduced, and fixed for HTTP](bugs/server-requests-any-attested-url.md) |
