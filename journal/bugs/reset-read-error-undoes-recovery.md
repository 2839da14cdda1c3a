# One read error on the anchor's `.reset` file let a mirror undo a recovery

**Found by** the fourth core tester, a model, on real processes. After one `EIO` at a later start, a recovered voter followed a mirror's lost history.

**Cause.** Any error meant that no reset was known. The files `.restored` and `.conflict` had the same mistake.

**Fix,** by the publishing fixer, a model. All three follow the anchor's rule: `EIO` is repeated for 2.5 s, and any other error that leaves the file possibly intact fails the start.

**Test,** seen to fail: `TestUnreadableFileBesideTheAnchorFailsTheStart`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** A server does not start while it lacks access to one of these files.
