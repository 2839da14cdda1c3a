# `audit --output` could replace a private key

**Found by** the clients tester, a model, as a lead from the code.

**Cause.** It was the only output flag without the check for a private key.

**Fix.** It has that check, before the audit.

**Test.** `TestOutputFileNeverReplacesAPrivateKey` failed without the fix.

**Cost.** None.
