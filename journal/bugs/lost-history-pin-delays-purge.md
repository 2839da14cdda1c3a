# A pin of a lost history kept purged bytes

A model suspected it from reading the code, and `TestPurgeIgnoresAPinOfALostHistory` showed it: a server kept an object after its purge.
So did a real server whose ledger was restored from 1,150 epochs before its objects and pins. With the fix it deleted the object.

**Cause.** A pin whose last valid epoch is 2,000 or more past a purge counts as a later upload with `--allow-purged`.
After a restore that loses 1,000 epochs or more, the pin of an ordinary upload can be that far ahead too. The bytes then stayed until the archive reached that epoch.

**Fix.** From format 2, the pin of an upload without `--allow-purged` has the suffix `-unpurged`. Such an upload gets no receipt for a purged object, so a purge ignores its pin.
Ignoring the pins that are too far ahead of the ledger would miss a server that sees the purge late.

**Cost.** Voters still accept the lost history's receipt. A publisher that kept one across the restore and the purge could [add the purged file without its bytes](receipt-outlasts-restore.md).

**Pins without the suffix,** of earlier releases or of `--allow-purged`, and the parts of interrupted uploads, are void if they end over 2,000 epochs after a caught-up ledger, which could not have admitted them.
`TestPurgeIgnoresARepublicationOfALostHistory` failed without that rule. It was not run on real processes.

**A pin of `--allow-purged`** also records the time of its epoch's header. The server compares it with the archive's certificate of that epoch, which it fetches if an import skipped it.
`TestPurgeIgnoresARepublicationWhoseEpochHasAnotherHeader` has the steps of the former expected failure, and `TestRepublicationOfTheSameHistoryKeepsItsPin` is its control. Neither was run on real processes.
The same time [protects the pin from a ledger that lags](lagging-ledger-voids-pin.md). The cost is one certificate lookup for each such pin in 30 s.

**Open.** A server that stays offline until the archive has passed the lost upload's epoch keeps a part, or an upload under an earlier release, until it expires: `TestKnownIssueLostRepublicationDelaysAPurge`.
For a pin of an earlier release no fix can exist: its name and content equal those of a valid upload after the purge, which must be kept. A part could record its header too; that was not built.
