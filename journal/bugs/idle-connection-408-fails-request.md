# A proxy's 408 on an idle connection failed the next request

**Found by** the audit or storage tester, a model, as a lead from the code.

**Cause.** Some proxies send 408 before they close an idle connection. The pool reads nothing from an idle connection, so the next request took that for the mirror's response.

**Fix.** A 408 on a pooled connection counts as its closing: the request is repeated on a new one.

**Test.** `TestRequestTimeoutOfAnIdleConnectionIsNoResponse` failed without the fix. No real proxy was run.

**Cost.** None.
