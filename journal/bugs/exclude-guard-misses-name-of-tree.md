# `--exclude /survey/private` protected nothing, and `'*,v'` was refused

**Found by** a model tester. `publish lab/survey` with `--exclude survey/private` or `/survey/private`, as tar and rsync take it, would publish that directory with exit code 0. `--exclude '*,v'`, for RCS files, exited 2 and advised `--exclude '*'`.

**Cause.** `ExcludeGuard` read a pattern as a local path only from the working directory, and as an archive path only without a leading slash. It split at every comma.

**Fix.** The last segments of the tree's path are prefixes too, and each prefix may follow a slash, unless the tree has an entry with its first name. A pattern is no list if a part is `*`, or if it has `\,`, which the message names.

**Tests.** `TestPublishRefusesAnExcludeThatStartsWithANameOfTheTree` and `TestPublishAcceptsAnExcludeWithALiteralCommaOrSpace`.

**Cost.** None. `'*.py,cover'` still looks like a list, and needs the backslash.
