# A rate limit or a connection limit failed an import

**Found by** a model tester. 62 URLs at 60 requests in 40 s failed on every attempt, and so did six behind `limit_conn 2`.

**Cause.** Eight attempts ended after 25 s, whatever `Retry-After` said and although other downloads progressed.

**Fix.** A retry waits for `Retry-After`, for buckets too. A 429 or 503 of a URL does not use up the attempts while other bodies are read.

**Test.** `TestRetryAfterIsTheLeastDelay` and `TestOverloadIsNoFailureWhileOtherRequestsProgress`.

**Cost.** A URL that always answers 503 fails the command only after the other downloads. A wait of up to an hour is not announced.
