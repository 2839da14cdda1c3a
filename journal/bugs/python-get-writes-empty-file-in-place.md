# Python: a killed `get` left a prefix in a file that was empty

**Found by** the clients tester, a model, as a lead.

**Cause.** An existing empty file was written directly. It was emptied after an exception, but not after SIGKILL. The copy into a file that the process has open had the same fault.

**Fix.** The inode gets a temporary hard link, and another file takes its name: an empty one, or the complete download. The inode is written and synced, and then gets its name back.

| Rejected | Why |
|---|---|
| Rename a complete download over it | Such a file is usually a caller's temporary one, and [its open descriptors would stay empty](python-get-misses-open-file.md). Those of other processes cannot be detected |
| Copy a complete download into it | A kill during the copy still leaves a prefix, and it [needs twice the space](python-get-needs-double-space.md) |

**Open.** No portable call fills an inode atomically, so its descriptors still see a prefix. An empty file with another hard link is filled from a complete download,
which needs twice the space, and shortens the time in which that link has a prefix from the download to a local copy: `test_get_never_leaves_a_prefix_in_another_hard_link`.
The file is written under its own name on Windows, without hard links, in a read-only directory, and if it is another user's in a sticky one.

**Tests.** `test_get_into_an_empty_file_never_leaves_a_prefix` and `test_overwrite_of_an_open_file_never_leaves_a_prefix`, seen to fail without the fix.

**Cost.** One sync, one link and two renames. A kill leaves a `.part` file, as for a new file.

**No fix can exist** for other hard links. They get the bytes only through writes to the inode, and SIGKILL can end any process between two pages of a write. A rename would leave them with the old content
after every successful `get`.
A detached process that finishes the copy was tried, with 256 MiB and 3 runs of each case. It completed the link after a kill of Python, and left 128 KiB after a kill of both.
While it was paused, a new download of 1,000 bytes succeeded, and the process then extended that file to 256 MiB. That is worse than a prefix after a kill, and [a lock does not prevent it](python-orphan-copy-corrupts-next-get.md).
Refusing such files would fail every `get` into a tree of hard links. **A fix is left to try** on Windows, where nothing was tested.
