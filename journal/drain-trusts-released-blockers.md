# `drain` trusted holders of 420af68 that block a file

Found by the fourth operations tester, a model. In an archive of format 2, three holders ran 420af68 and blocked a file. `drain` called the only other one safe to switch off.

**Cause.** That release attests no blocks or caps, and the command stated that condition only in format 1.

**Fix.** It states the condition below format 3, as `refusals_unknown` in JSON, and names the upgrade that ends it. An attestation of such a holder equals that of one without a block.
Not counting any holder below format 3 would keep every drain from finishing.

**Test.** `TestDrainReportsWhichFlagsOtherHoldersMayOmit` uses the new field, so it does not compile without the fix. The script passes with and without `--control`.

**Cost.** The condition is also printed when every server is upgraded and the format is not. The exit code stays 0, as in format 1.
If the operator then stops the server, the script's file is still unreadable: only the upgrade has the blocks checked.
