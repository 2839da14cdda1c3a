# With released servers, one silent seed added 3 s to each poll

Found by the reviewer of the confirmation, a model. With five servers of 420af68 and one paused, each `ls` and each miss of the new client took 3.05 s. The released client took 0.07 to 0.3 s.

**Cause.** Released servers sign no answers, and one operator may have many URLs, so [a poll](../authenticated-polls.md) waited for every seed.

**Fix.** After 0.25 s the client fetches one server's attestations, in which released servers sign their URL, and ends the poll at three operators. It keeps that table for an epoch interval.
A liar can withhold attestations, which only restores the wait. Ending at two thirds of the seeds was rejected: three aliases among four seeds would decide again.

**Tests.** `TestAttestedURLsEndAPollOfUnsignedAnswers` failed without the fix. `TestURLsThatOneOperatorAttestsDoNotEndAPoll` guards against the rejected option, and passed before too.

**Script.** `freshness-review/released-servers-slow-every-miss` passes, with 0.36 s for a listing and 0.38 s for a miss. `admitted/one-operator-poses-as-three` still passes.

**Cost.** One download of the attestations for each process and epoch interval, and only for a slow poll with an unsigned answer. It was not measured in a large mesh.
