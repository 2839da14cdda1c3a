# A pin of a lost history kept purged bytes

A model suspected it from reading the code, and `TestPurgeIgnoresAPinOfALostHistory` showed it: a server kept an object after its purge.
So did a real server whose ledger was restored from 1,150 epochs before its objects and pins. With the fix it deleted the object.

**Cause.** A pin whose last valid epoch is 2,000 or more past a purge counts as a later upload with `--allow-purged`.
After a restore that loses 1,000 epochs or more, the pin of an ordinary upload can be that far ahead too. The bytes then stayed until the archive reached that epoch.

**Fix.** From format 2, the pin of an upload without `--allow-purged` has the suffix `-unpurged`. Such an upload gets no receipt for a purged object, so a purge ignores its pin.
Ignoring the pins that are too far ahead of the ledger would miss a server that sees the purge late.

**Cost.** Voters still accept the lost history's receipt. A publisher that kept one across the restore and the purge could [add the purged file without its bytes](receipt-outlasts-restore.md).

**Open.** Pins of earlier releases, of format 1 and of `--allow-purged` have no suffix, and cannot be told from those of a valid later upload: `TestKnownIssueLostRepublicationDelaysAPurge`.
By the code, the part of an interrupted upload is also judged by its epoch, and stays for up to 17 hours.
