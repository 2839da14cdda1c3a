# `publish` printed a URL with another publisher's bytes

**Found** by the history tester, a model. B updated a directory while A uploaded a new file to it. A exited 0, and its URL had B's
index, an extra file and a missing one.

**Cause.** Only changed paths become operations, so the voters check no other. The result named the newest known epoch without a
lookup.

**Fix.** `findSavedEpoch` looks up every source file in the epoch that it returns and, if the source is the whole directory, lists
the directory there. It tries the newest verified epoch, and then that of the command's last operation. If neither equals the
source, the error is `ErrConflict`, and says that the changes are saved.

Rejected: planning again, which would silently undo B's update. Also rejected: a precondition on the directory that the voters
check. It would keep the mixed epoch from being certified at all, but needs a new archive format. So that epoch exists, and no
command prints it.

**Test.** `TestPublishReportsAConflictUnlessOneEpochEqualsTheSource`, seen to fail without the fix.
`history/printed-url-has-other-bytes` passes, unchanged, with and without `--control` (one run each).

**Cost.** One more lookup of every path, and one more listing with `--replace` or `--delete`. Both read only the pages that the
client has not cached. Not measured.

**Later.** The history checker, with 12 writers, flagged 4 commands that exited 1 with this conflict after their only file had
been saved. `checkUntouchedPaths` repeats the comparison between the upload and the submission of the last change, for one more
poll, so a change by another publisher during the upload is a conflict with no mixed epoch.
`TestUpdateIsNotSubmittedIfTheDirectoryChangedDuringItsUpload` was seen to fail without it. A change between that poll and the
certificate still gives the mixed epoch and exit code 1. Rejected for that case: exit code 5, since the mesh is available; and
deleting the late path in another epoch, which undoes B's update and splits A's. Only a precondition that the voters check would
close it, and [format 3 has one](concurrent-publishers-mix-a-directory.md).
