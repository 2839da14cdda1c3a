# Dead pooled connections failed a read

**Found by** the field tester, a model: `field/dead-pooled-connections-fail-read`. After a change of its address, a gateway answered 503 after 13 s.

**Cause.** Each mirror got one attempt, on a dead idle connection, and its timeout exhausted the candidate.

**Fix.** If a probe has reached the server on a new connection since the request was sent, a timeout without a response on a reused one does not count, once.
The pool closes that mirror's idle connections. A timeout of `net/http` closes its idle ones too, and counts as a timeout.

**Rejected.** Retrying inside the pool: every silent server would cost two stall timeouts, in audits too.
Cancelling as soon as the probe succeeds: that would also cancel slow answers of a live server.

**Tests.** `TestReadSurvivesDeadPooledConnections` and `TestTimeoutOnAReusedConnectionIsRetriedOnceIfAProbeSucceeds` failed before the fix.

**Script.** It passes, and so does its control.

**Cost.** The read still waits for one stall timeout, 12.5 s. A server that answers probes and no reads costs a second one, if no other has the file.
