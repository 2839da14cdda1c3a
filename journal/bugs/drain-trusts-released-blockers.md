# `drain` trusts holders of 420af68 that block a file (open)

Found by the fourth operations tester, a model. In an archive of format 2, three holders ran 420af68 and blocked a file. `drain` called the only other one safe to switch off.

**Cause.** That release attests no blocks or caps, so the attestation of such a holder equals that of one without a block.

**What changed.** Below format 3 the command states that condition, as `refusals_unknown` in JSON, and names the upgrade that ends it (`TestDrainReportsWhichFlagsOtherHoldersMayOmit`).
The script passes for that reason alone. The exit code stays 0, and the file is unreadable once the server stops, until a holder lifts its block.

**Why it stays open.** These were argued, and not built:

- Not counting holders that may run that release keeps every drain among them from finishing, although it finished before the upgrade.
- Asking each holder for each file takes up to 2 million requests a holder, and does not show how much of a monthly cap is left.

`TestKnownIssueDrainReliesOnBlockersOfAnEarlierRelease` shows it.
