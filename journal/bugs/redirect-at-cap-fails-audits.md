# A server that redirects at its cap failed every audit

Found by the core tester, a model (`core/redirect-at-cap-fails-audits`). With `redirect_at_cap`, a capped server was `public_read` in 68 of 90 polls, and for good.

**Cause.** The audit's plain read excused 429, 451 and 503, and not the 307 that replaces them. A failed read is repeated until it passes.

**Fix.** A 307 passes if it names the same file on another server that the auditor sees as verified. A plain read by ID is also made with
`?redirected`, which must not be redirected. Otherwise the target could lie to exactly the redirected clients.

| Rejected | Why |
|---|---|
| Excuse any 307 | A cheat could send every curl user to wrong bytes, and stay verified |
| Follow the redirect | A lying target would fail the honest server, and a cheat could direct the auditor's requests |
| Let a failed read expire | A server that lies on one kind of read would be verified most of the time |

**Tests.** `TestProbeReportsOnlyRedirectsToTheSameObject` and `TestRedirectPassesOnlyToAnotherVerifiedServer`, seen to fail with the new branches disabled.
Script: 0 of 89 polls, and 0 of 90 with `--control`.

**Cost.** One more read of 16 to 64 KiB in about one audit of 8. Auditors of the earlier release still fail such a server.
