# Two patterns matched paths that they do not name

**Found by** model testers: `negated-class-matches-slash` and `directory-pattern-keeps-extra-files`. `'/run[!0-9]*'` matched `run/a.csv`, so `publish` left it out and `get --include --delete` deleted it. `publish --delete --exclude '**/'` kept top-level files.

**Cause.** In doublestar a negated class matches a slash, and `**` matches the top of the tree.

**Fix.** One function adds the slash to each negated class, for the filter and for the globs that the voters get, whose rule is unchanged. A pattern of only `**` becomes `*` there. A class whose range includes the slash, such as `[+-9]`, still matches it.

**Tests.** `TestNegatedClassMatchesNoSlash` and `TestGlobsMatchWhatTheFilterMatches` failed without the fix.

**Cost.** A regular expression for each match of a pattern with a negated class.
