# `recover` abandoned the saves of a running server that had joined after the backup

**Found by** a model tester: all 10 confirmed files left the archive, and the command never named the mirror that had them.

**Cause.** The draft asked only the members of the restored ledger. Ordinary catch-up ignored the mirror too, since it was one epoch behind the anchor.

**Fix.** The draft also asks the servers that only the anchor names. One import then brings the later membership, whose servers the next pass asks.
The anchor names at most 32 servers, so the draft also warns if the anchor's membership differs from the base's.
Importing from any unknown key that dials in was rejected: behind its anchor, a server must import another branch only by its operator's command.

**Test.** `TestDraftAsksAServerThatJoinedAfterTheBackup`. The tester's script passes.
