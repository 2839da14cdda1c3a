# The checker took a timeout for the detection of a cheat

**Found by** [the soak](../soak-after-fixes.md): a `receipt-without-claiming` cheat was verified in 7.5% of the judged views, where the limit is 3%. A model that had not written the rule traced it.

| Second | Event in the records and logs |
|---|---|
| 308 | The cheat starts, inside a partition |
| 473 | That partition ends |
| 480 to 570 | Observers show a failed audit. The logs name only unanswered challenges and a timed-out read |
| 529 | The next partition begins, and the checker takes such a view for the detection |
| 1,169 | The earliest file that any log shows it to lack is saved. The saturated mesh had saved little until 1,020 |
| 1,243 to 1,246 | Its auditors report `false_receipt`. It is never verified again |

The records do not list receipts, so they cannot exclude an earlier false one that no auditor drew.

**Cause.** The documented rule ignores a failed audit for 90 s after a partition. The code skipped that while another partition was in effect.

**Fix.** The code follows the rule. No limit changed. Both records of that soak now keep I2, in 60 cases each.

**Test.** The new case of `TestOnlyARealDetectionObligesACheatToStayUnverified` failed without the fix. Its other cases are unchanged.

**Cost.** None to the product.

**Narrowed.** That fix also ignored failures that no timeout explains, such as `audit_loss`. They count again inside the later partition.
`TestEarlierPartitionExcusesOnlyATimeoutInTheNext` failed before. Records without causes, as those of that soak, are judged as above.
