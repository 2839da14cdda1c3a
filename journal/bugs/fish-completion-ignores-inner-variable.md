# fish completed no path after `--archive=$HOME/archive.json`

Found by the second clients reviewer, a model. `~/mesh/$NAME.json` and `{$HOME}/archive.json` failed too.

**Cause.** The [earlier fix](fish-completion-ignores-variable.md) left only a leading variable unescaped.

**Fix.** Every variable without an index stays unescaped. Its value is not evaluated again, and brackets and parentheses stay escaped.

**Test.** `TestFishCompletionExpandsOnlyVariables` failed without the fix. It is the earlier test with five more words, and expects `a$value` to be expanded. The script passes with and without `--control`.

**Cost.** None.
