# A restored mirror ended the founder's restore delay

**Found by** the ledger tester, a model: `restored-mirror-cancels-restore-delay`. A restored mirror that started 30 s before the restored founder let it vote at once, and a confirmed save was lost.

**Cause.** A server called itself current once its own delay had passed. Later voters dial only the oldest server, so a mirror's delay shows nothing.

**Fix.** A mirror stays marked until a current peer answers, or an epoch is dated after its start. With any next epoch, a second tester, a model, showed that an older
mirror fetched one from the restored founder (`older-mirror-snapshot-cancels-restore-delay`). Marking it only after a downtime of over 30 s left the script failing.

**Test.** `TestRestoredMirrorThatStartsFirstDoesNotShortenTheRestoreDelay` failed without the fix.

**Cost.** After a stop of the whole mesh, mirrors that start first no longer shorten the voters' wait of up to 30 s.
