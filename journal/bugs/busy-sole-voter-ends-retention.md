# A busy sole voter with a wrong clock ended a retention period early

**Found by** a model that read [the earlier fix](wrong-clock-deletes-retired-bytes.md), which required 10,800 epochs. A busy voter certifies those in hours, and an idle one in a quarter of the period.

**Cause.** The count of epochs stood for time.

**Fix.** Under a sole voter, each server compares every header's time with the previous one. A step back, or a pause, of over an hour is saved, and does not count towards any period.
The steps keep their signs, so a clock that visits 1970 and returns delays nothing.

| Option | Why not |
|---|---|
| Add up the stored headers' intervals at each deletion | Idle certificates are deleted after a week |
| Count the server's own monotonic uptime | Every period would start again at the upgrade, and a mirror's outages would prolong it too |

**Test.** `TestClockStepOfABusySoleVoterEndsNoRetention`, with a clock that is ahead and one that is behind.

**Cost.** An outage of a sole voter looks like a step, so it prolongs the periods by its length. One small synced write in 256 epochs.

**Left.** A clock that runs fast, or steps by under an hour at a time, cannot be told from time without a second one. A mirror that imports a span of epochs sees only the sum of its steps.
