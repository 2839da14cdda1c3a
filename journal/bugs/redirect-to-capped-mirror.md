# The redirector sent readers to a mirror at its monthly cap

**Found by** the connectors tester, a model: `connectors/redirect-to-capped-mirror`. 9 to 17 of 60 downloads ended with 429.

**Cause.** A mirror reported its cap only when 1 MiB no longer fitted, but refused every file above its remainder.

**Fix.** It reports the remainder in `Mirrormesh-Remainder`, and the redirector chooses it for a larger file only if no other mirror is usable. A third field in the load header was
rejected, because released readers would ignore the whole header.

**Test.** `TestMirrorGetsNoFileAboveItsMonthlyRemainder`. It needs the new field, so the script is what showed the failure before the fix.

**Script.** It passes, and so does its control.
