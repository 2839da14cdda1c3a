# A failed `readlink` made a link count as an own copy

Found by the fourth operations tester, a model. After one `EIO` during an adopter's `scrub`, `drain` released the last real copy of a file.

**Cause.** Any error of `readlink` meant that the name was no link.

**Fix.** After another error than "no link" or "absent", the name counts as a link unless `lstat` shows a regular file. Such an error also fails a walk that must remove links, which used to keep that link for good.

**Tests**, seen to fail without the fix: `TestFailedReadlinkChangesNoLinkFlag` and `TestFailedReadlinkFailsTheRemovalOfADirectory`. The script passes with and without `--control`.

**Cost.** If both calls fail, a real copy counts as a link until the shard's next scan.
