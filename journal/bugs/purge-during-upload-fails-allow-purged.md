# A purge during the upload made `publish --allow-purged` exit 5

**Found by** a model, in one [run of the history load](../history-load-runs.md): "0 operators have an active server with a receipt", on a mesh with a quorum.

**Cause.** A receipt for purged bytes must prove by its last valid epoch that it follows the purge. The client derived that value from the epoch in which the command began, also for each retry.

**Fix.** After a rejection of receipts it uses the newest epoch.

**Test.** `TestAllowPurgedCoversAPurgeDuringTheUpload`, seen to fail with that message without the fix.

**Cost.** None without such a rejection.
