# `get -r --json` lacked `"unconfirmed": true`

**Found by** a model tester: `design/recursive-get-json-lacks-mark`. `ls`, `du` and `verify` lacked it too.

**Cause.** Their printers took only the epoch's number.

**Fix.** They take the number and the mark.

**Test.** `TestCommandsReportNoAbsenceAndDeleteNothingWithoutConfirmation` now checks the field, and failed without the fix.

**Cost.** None.
