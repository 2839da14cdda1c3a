# `status` was silent while a full server made every `publish` fail

Found by the operations tester, a model (`operations/status-omits-full-signer`).

**Symptom.** One of two operators reached its quota. `publish` exited 5, and neither `status` nor the dashboard named a cause.

**Cause.** The status counted every online server as a signer of receipts. The dashboard did not show that count at all.

**Fix.** Both name the full operators if a save needs one of them, and the dashboard also reports too few online operators.
**Rejected.** Setting `lacks_receipt_quorum`: a server is full from 5% before its limit, and still accepts files that fit. A draining server signs when a save needs it, so it still counts.

**Tests.** `TestStatusNamesFullOperatorsThatASaveNeeds`, seen failing without the fix, and `TestOverviewReportsMissingReceipts`. **Cost.** None.
