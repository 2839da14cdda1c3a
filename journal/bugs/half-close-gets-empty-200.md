# A half-closed connection got 200 and an empty page

**Found by** a model tester: `serving/half-close-gets-empty-200`, also for retired and absent data sets.

**Cause.** net/http cancels a request at EOF. The handlers then returned without a status, and the default is 200.

**Fix.** A GET has the context of its connection, which ends only once the connection is closed, so the client gets its page. On any route of the fallback, a canceled handler that has set no status answers 503, and a canceled write aborts the response.

**Test.** `TestHalfClosedClientNeverGetsTheEmptyAnswerOfACanceledHandler` and `TestHalfClosedClientGetsAllOfASlowResponse` fail without the fix. The script passes.

**Cost.** An abandoned page works for up to 2 s longer.
