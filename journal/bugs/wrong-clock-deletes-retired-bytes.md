# One wrong clock during a `retire` made every server delete the bytes at once

**Found by** a model tester: with one or two operators and a clock 90 days behind, no copy remained 176 s after the retirement.

**Cause.** Retention ran from the header's time, which was the midpoint of two voters' clocks, or the sole voter's.

**Fix.** Two voters date a header by the later clock in every archive. A sole voter has no second clock, so a deletion also needs a quarter of the idle epochs of one retention period, 10,800 by default. That also covers a clock that is ahead.
Rejected: the latest time of any earlier header, which one clock that is years ahead would make permanent, and the local time of the import, which is just as wrong on a sole server.

A [busy sole voter](busy-sole-voter-ends-retention.md) needed a further fix.

**Tests.** `TestClocksAloneDeleteNoRetiredObject`, and a case of `TestHeaderTimeOfOneOrTwoVoters`. Three older tests of retention now certify those epochs or need none, so that they still test the clocks.

**Cost.** An archive that has a quorum for under a quarter of the time deletes retired bytes later. A purge does not wait.
