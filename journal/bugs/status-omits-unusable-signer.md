# `status` was silent while an unreachable or drained server blocked saving

**Found by** the third operations tester, a model (`operations3/status-omits-unusable-signer`): every `publish` exited 5, and neither `status` nor the dashboard said so.

**Cause.** The check of the receipt quorum ignored draining servers, and those that fail reads of their public URL.

**Fix.** It names their operators if a save needs one. The line is conditional, since a draining server may still sign, and its attestation does not say whether it does.

**Test,** seen to fail: `TestStatusNamesDrainingAndUnreachableOperatorsThatASaveNeeds`.

**Script.** It passes, with and without `--control`. `--drain` was not run. **Cost.** One more field in `/v1/status`.
