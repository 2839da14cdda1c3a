# A mirror that redirected curl to wrong bytes stayed verified

**Found by** the read path's second tester, a model: `reads-review/redirect-to-sibling-hides-wrong-bytes`. The [fix for capped servers](redirect-at-cap-fails-audits.md) caused it.

**Cause.** A redirect passed if it led to any verified server. That server's auditors read only the files that it claims, so nobody read the target.

**Fix.** The target must be verified and claim the file. A capped server redirects only to claimants: for a file with few holders its list also has servers that placement merely predicts.

| Rejected | Why |
|---|---|
| Require an audited holder | Auditors draw reads from the claim, and the audited inventory lags it, so honest redirects of new files would fail |
| Require another operator | Two operators can collude as well, and a sibling's claims are audited too |

**Tests.** `TestRedirectFailsIfItsTargetDoesNotClaimTheFile` and the case "no claimant" of `TestACappedServerNamesAnotherHolderAndRedirectsOnlyOnRequest`, seen to fail with the fix reverted.

**Scripts, one run each.** Both servers were verified in 13 of 60 polls, against 60 before and the tester's 1 for 420af68, and the cheat ended unverified. It passes with `--control` too.
`core/redirect-at-cap-fails-audits`: unverified in 0 of 90 polls.

**Cost, by reading.** A target that claims the files and lies about them is caught by its own auditors, at the rate at which they draw those files. That can take longer than 420af68, which failed every redirect.
An auditor that has not yet received the target's claim fails the read, and repeats it in the next audit.
