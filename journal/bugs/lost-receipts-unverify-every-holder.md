# Receipts of a lost history unverify every holder

A model reported it, as a consequence of [receipts that outlast a restore](receipt-outlasts-restore.md). **Open:** `TestKnownIssueReceiptsOfALostHistoryUnverifyEveryHolder`, with fake disks.

**Cause.** Every signer is restored between its receipt and the certificate. 60 s after the certificate its auditors ask for the file, and report `false_receipt`. No server can fetch the file, so the failure lasts.
Auditors excuse one restart after the certificate, and this one precedes it. In a small archive no verified server is left.

**Remedy**, by the code. A running `publish` uploads the file again by itself. Otherwise publish it again, or retire it and wait 20 minutes.

| Excuse, not built | Why |
|---|---|
| No server has the file | Signers that all discard an upload would go unpunished, in the one case in which that loses a saved file |
| The signer restarted before the certificate | A receipt names no incarnation, so a cheat could restart once and then sign false receipts |

**No fix can exist** in this format. Take signers that discard the upload and restart before its certificate. Their auditors receive the same messages as from the restored ones.
The design promises that a false receipt fails a server until it proves the file, so both must stay failed.
