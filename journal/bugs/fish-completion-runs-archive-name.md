# Completion in fish ran a command in a file's name

**Found by** the clients tester, a model: `clients4/fish-completion-runs-archive-name`. Completing a flag after the path `run(touch marker).csv` ran that command. zsh passed similar cases.

**Cause.** Cobra's fish script passes the earlier words to `eval` without their escapes.

**Fix.** `completion fish` prints a script that escapes them again.

**Test.** `TestFishCompletionEscapesEarlierWords` failed without the fix. It checks only the script's text. `TestFishCompletionExpandsOnlyALeadingVariable` runs that line in fish.

**Cost.** During completion, a variable in an earlier word is no longer expanded. `~/` and a leading variable still are.

**Script.** It passes, and so does its control.
