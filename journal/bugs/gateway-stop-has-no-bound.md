# One slow reader kept a gateway from stopping

**Found by** the serving reviewer, a model: `serving-review/gateway-stop-has-no-bound`. The gateway still ran 80 s after SIGTERM.

**Cause.** b4bf3cc moved the limit of a minute into a flag of `serve`, and `gateway` has no such flag.

**Fix.** A gateway waits for at most a minute again.

**Test.** `TestGatewayStopsAMinuteAfterTheSignal` failed without the limit.

**Cost.** A gateway's stop cuts a longer download, as before b4bf3cc.

**Script.** It passes, and so does its control.
