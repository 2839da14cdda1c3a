# `publish --bag` left out a listed tag file

**Found** by the command-line tester, a model. A tag manifest listed `metadata/.git/HEAD`. The command left it out and exited 0,
and the downloaded bag was invalid.

**Cause.** A filtered file was refused only under `data/`.

**Fix.** Any filtered file that a manifest or a tag manifest lists is refused, with the advice to pass `--include-vcs`. Rejected:
publishing it, since version-control data can hold credentials.

**Test.** `TestBagWithAListedVersionControlTagFileIsRefused`, seen to fail without the fix. `cli/bag-loses-listed-tag-file`
passes, unchanged, with and without `--control` (one run each).

**Cost.** Such a bag needs `--include-vcs`.
