# `bytes_per_second` omitted the answers to uploads, changes and challenges

Found by the model that listed the promises, as a contradiction between the manual and the design.

**Cause.** These routes bypassed the limiter, so that a busy link would not refuse them.

**Fix.** They skip only the admission. Answers to saves use the reserved lane, and answers to readers' challenges the read lane.
Auditors send their challenges to the peer port, so the cap still fails no audit.

**Rejected.** The audit lane: it never waits, so anonymous requests could take the whole link.

**Test**, seen to fail without the pacing: `TestRateCapCoversAnswersToSavesAndChallenges`.

**Cost and what is left.** On a saturated link, a receipt waits for its lane's next grant. That was not measured. Auditors' reads count but never wait,
which the promise that a cap fails no audit requires. Headers and short refusals are not counted. The manual now says both.
