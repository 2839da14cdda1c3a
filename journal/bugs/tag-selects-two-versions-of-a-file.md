# One file and one tag name selected two versions

**Found by** a model tester: `tag-selects-two-versions-of-a-file`. With `--tag v1`, `get -r survey` gave the new `2026/x.csv`, and `get survey/2026/x.csv` the old one.

**Cause.** A tag reserved its name below its directory, and not above it.

**Fix.** `CreateTag` refuses a name that a directory below has, unless that directory has the same files in both epochs. `publish --tag` checks its plan for that before it uploads.

The voters do not check it, since that would be a new certified rule. An older program, or two concurrent commands, can still create such a pair, and existing pairs stay.

**Test.** `TestTagCannotContradictOneBelowIt`.

**Cost.** Each new tag scans the tags below its directory, twice with `publish --tag`.
