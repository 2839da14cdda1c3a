# A handler's panic was logged only at debug level

**Found by** the reviewing tester, a model, as a lead.

**Cause.** `net/http` reports a panic through the logger that also gets every failed TLS handshake.

**Fix.** The gateway recovers it first, logs it as an error, and aborts the response.

**Test.** `TestHandlerPanicIsLoggedAsAnError`, which was an expected failure before.
