# A delay in one direction shifted header times

**Found by** a model in [a run of the history load](../history-load-runs.md): two headers were dated 0.36 s and 0.60 s after clients had seen them, although all servers had one clock.

**Cause.** A clock sample assumed that the peer read its clock in the middle of the round trip. A request that waits for a handshake or for a stalled peer is slow in one direction only,
so the sample was ahead by half the delay, up to 2 s. A server that has just started has only such samples. Its median moved, and it dated the headers that it proposed by that.

**Fix,** by the consensus fixer, a model. A peer's time that lies between the local times of the request and the response is an offset of zero. Equal clocks now give zero under any delay.

**Test,** seen to fail: `TestOneWayDelayIsNoClockOffset`. A delay of 1.5 s gave offsets of 750 ms and -750 ms.

With four server processes, of which three were paused 20 times for 3.5 s, the fourth once had an offset of 0.55 s before the fix, and none after it.
The first record has no offsets, so that this caused its two headers is an inference.

**Cost.** A clock that is wrong by less than a sample's round trip, at most 4 s, may stay uncorrected until faster samples arrive.
