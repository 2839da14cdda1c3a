# On a terminal, `retire --json` retired without asking

**Found** by the command-line tester, a model. The preview said "--json lists all". Following that advice retired 15 files without
a prompt.

**Cause.** `--json`, or a pipe on standard output, counted as consent. The admins' commands and `change sign` had the same
mistake.

**Fix.** All of them ask if standard input and either output are a terminal, unless `--yes` is given. The preview goes to standard
error if standard output does not show it. The hint stays, since following it is safe, and the help names `--dry-run --json`.

**Test.** `TestRetireAsksOnATerminalWithJSONAndWithPipedOutput`, seen to fail for both. `cli/retire-json-skips-confirmation`
passes, unchanged, with and without `--control` (one run each).

**Cost.** A script that runs on a terminal and captures the output needs `--yes`.
