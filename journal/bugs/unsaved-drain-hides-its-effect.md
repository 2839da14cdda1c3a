# A failed `drain` did not say that it was in effect

Seen by the third operations tester, a model: on a full disk, `drain` exited 5, but the server drained from then on.

**Cause.** The setting takes effect before it is saved, and the error named only the failed write.

**Fix.** The error says that the setting is in effect, may not survive a restart, and needs the command again.
The effect is no bug: a server with a full or failing disk must be able to hand over its files. Neither is exit code 5, which asks for the retry that saves the setting.

**Test**, seen to fail without the fix: `TestUnsavedDrainReportsThatItIsInEffect`. A real server with an unwritable `drain.state` gave the new message.

**Cost.** None.
