# `doctor` passed an unreadable adopted tree

Seen by the third operations tester, a model.

**Cause.** `doctor` only checked that the directory exists, and did so as its own user.

**Fix.** The server reports its last finished walk. `doctor` fails if that failed, or found no file and an unreadable directory. It warns of other skipped entries.
`adopt` still exits 0 with their count, since files that rsync is writing are among them.

**Tests.** `TestAdoptResultDescribesTheLastWalk`, seen to fail when the result is not stored, and new cases in `doctor_test.go`.
With a real server and a tree of mode 0, `doctor` exited 0 before the fix. It now exits 1, and 0 after `chmod` and `adopt`.

**Cost.** None.
