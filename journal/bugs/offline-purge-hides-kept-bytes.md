# `change submit` certified a purge that deleted nothing

**Found by** the third operations tester, a model. The bytes were published under another path while the purge was being signed. The command exited 0, and they stayed public.

**Cause.** Only the draft looked for readable versions with the same bytes.

**Fix.** `change submit` looks again. Like `admin purge`, it names them, and fails if the purge would delete nothing.

**Test.** `TestSubmittedPurgeNamesBytesThatWerePublishedAgain`, seen to fail.

**Cost.** The draft's queries, once more.
