# wget and rclone joined two versions of a file

**Found by** the clients tester, a model: `clients4/tree-command-splices-two-versions`. The owner replaced a file and retired its old version during a download. The manual's commands exited 0 with the start of one version and the end of the other.

**Cause.** Both programs resume a short body by themselves, with `Range` and no validator.

**Fix.** The manual's commands forbid that, which also covers a restart of the server. For earlier commands, a server remembers the version of each unfinished response to wget or rclone
for 10 minutes, and answers 412 to such a range of another version. rclone then starts again, and wget exits 8.

| Rejected | Why |
|---|---|
| Ignore `Range` | wget skips the start of the body, and joins the versions all the same |
| Refuse such ranges of every recently replaced path | rclone reads a large file in ranges, and would fail although nothing changed meanwhile |

**Left.** Without the new flags, the versions can still be joined after a restart, through another server, or if the response was lost after its last write:
`TestKnownIssueResumeAfterARestartContinuesAnotherVersion`. No complete fix exists on a server, since such a request equals a fresh read of that range. Refusing all of them would break `rclone mount` and every resume.

**Tests.** `TestAutomaticResumeNeverContinuesAnotherVersion` failed without the server's fix, and `TestManualCommandsNeverJoinTwoVersions` with the earlier commands.

**Cost.** The manual's commands restart a file after a lost connection, retry less, and rclone reads a file in one stream. The `/epochs/N` form needs none of those flags.
After an abandoned read and a replacement, `rclone mount` gets 412 for ranges of that file for 10 minutes.

**Script.** It passes, and so does its control.
