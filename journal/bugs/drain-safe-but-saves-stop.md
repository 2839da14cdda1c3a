# `drain` called a server safe whose receipt every save needs

Found by the storage review's tester, a model: `storage-review/drain-safe-but-saves-stop`. At format 2 with 3 operators, a server that had given up its vote was
"safe to switch off", after which `publish` had 2 of 3 receipts.

**Cause.** [The check of the quorum](drain-ignores-quorum.md) looked only at votes.

**Fix.** `CheckDrain` applies the receipt rule to the other servers. If those that are verified, not draining and have attested since the drain began do not meet it,
the command waits and says so. That covers two drains among 4 operators. If all other servers together do not, it exits 1 and names the remedies.

**Rejected.** Exit 0 with a warning: `drain && systemctl stop` would still stop saves.

**Tests.** `TestDrainFailsWhileEverySaveNeedsTheReceipt` (processes) fails without the check. `TestDrainCountsTheReceiptsWithoutThisServer` has the waiting cases.

**Script.** It passes: `drain` refuses. So does its control.

**Cost.** A server without a vote also waits while too few others are online to save a file.
