# fish completed no path after `--archive $HOME/archive.json`

**Found by** the serving reviewer, a model: `serving-review/fish-completion-ignores-variable`.

**Cause.** bedd6c4 escaped every `$` of the earlier words.

**Fix.** A variable that is a whole word, or precedes its first slash, stays unescaped. Its value is not evaluated again.

**Test.** `TestFishCompletionExpandsOnlyVariables` runs fish, and failed without the fix.

**Cost.** None. A variable elsewhere in a word needed [another fix](fish-completion-ignores-inner-variable.md).

**Script.** It passes, and so does its control.
