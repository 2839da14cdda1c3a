# The cache took the reserve of inodes

Found by the fourth operations tester, a model. Reads of 3,000 small files left none of a volume's 2,500 inodes free.

**Cause.** The cache's limit counted only bytes, and each piece is one file.

**Fix.** It creates a file only while twice the reserve of inodes is free. Other reads bypass it, as on a full disk.

**Test**, seen to fail without the check: `TestNoPieceIsCachedWithoutSpareInodes`. The script passes with and without `--control`.

**Cost.** One `statfs` for each fetched piece.
