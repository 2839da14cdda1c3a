# After a recovery, the admin could not write the archive file that the manual asks for

**Found by** two model testers: `operator invite` exited 6, and told the admin to ask the admins.

**Cause.** A client at a lost header follows only a recovery that the admins and voters of that header have signed. That is impossible if the lost history rotated them, and nothing wrote an archive file of the new generation.
If the backup predated `admin upgrade`, the same keys had signed, but the record lacked their authority in the form that a header of format 4 names.

**Fix.** The command that starts a recovery writes `recovered-archive.json`, and moves its user's remembered epoch there. Every draft carries the base's authority.
Changing `findAuthority` instead would have changed a rule of verification, and left the clients of earlier releases stranded.

**Tests.** `TestTheAdminsClientFollowsARecoveryThatLosesARotationOfTheAdmins`, `TestRecoveryFromAnEarlierFormatIsAuthorizedForALostUpgrade`. Both scripts pass.
