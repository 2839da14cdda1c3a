# One server could end a publication that others had received

**Found by** the second clients tester, a model, from the code.

**Cause.** A single unsigned rejection was final unless another server answered 503. A server whose connection broke may also have forwarded the change.

**Fix.** Beside a failed request, a publication needs two rejections. The client retries, and quotes the rejection if it times out. One that only leads to a new attempt, such as `expired`, still counts alone.

**Test,** seen to fail: `TestOneRejectionBesideFailedRequestsIsNotFinal`.

**Cost.** With one of several servers reachable, a publication that only the voters can refuse exits 5 after its timeout, not 1 at once.
A membership change still ends on one rejection then, since most of its checks are the servers' and an operator needs them during an outage.
