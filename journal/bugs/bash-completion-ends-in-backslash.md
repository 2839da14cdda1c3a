# bash completed to a lone backslash

**Found by** the serving reviewer, a model: `serving-review/bash-completion-ends-in-backslash`. For `run (a)` and `run(b)`, further Tabs then listed nothing.

**Cause.** Since fb6e9d5 every name is escaped, so their common prefix can end inside an escape.

**Fix.** In that case the script also offers the prefix without that backslash, which becomes the common prefix.

**Test.** `TestBashCompletionQuotesEveryName` failed without the fix.

**Cost.** Such a list has one entry that may be no file.

**Script.** It passes, and so does its control.
