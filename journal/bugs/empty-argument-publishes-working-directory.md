# `publish ""` published the working directory

**Found by** a model tester: `use/empty-argument-publishes-working-directory`. With an unset variable, `--checksums ""` also checked nothing, and `revert ""` reverted the whole archive.

**Cause.** An empty path meant the working directory or the root, and an empty flag value meant an absent flag.

**Fix.** The root command refuses every empty operand and flag value. One list has the few for which it means "none", such as `admin address ""`.

**Test.** `TestEmptyArgumentIsRefused` failed without the fix.

**Cost.** A script that passes `""` for the root, or for a default, exits 2.
