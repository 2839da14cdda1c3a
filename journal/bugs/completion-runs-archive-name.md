# Completion in bash ran a command in a file's name

**Found by** the clients tester, a model: `clients4/completion-runs-archive-name`. With two names that start with a command in backquotes, pressing Tab twice ran it.

**Cause.** Cobra's bash script quotes a completion only if it is the only one. bash inserted the common prefix unquoted, and the next Tab passed the line to `eval`.

**Fix.** `completion bash` prints a script that quotes every completion. Omitting such names was rejected, since those with a space are ordinary. fish had [a similar fault](fish-completion-runs-archive-name.md). PowerShell was not tested.

**Test.** `TestBashCompletionQuotesEveryName` failed without the fix. It runs the script, so it also fails if another version of Cobra defeats the replacement.

**Cost.** The list of candidates shows the backslashes. A saved script must be generated again.

**Script.** It passes, and so does its control.
