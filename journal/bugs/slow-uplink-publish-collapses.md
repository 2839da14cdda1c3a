# `publish` failed on a slow uplink in a mesh of 25 servers

**Found** by the field tester, a model. At 1 Mbit/s, 200 files of 10 kB ended with exit code 5 after 200 s, although the link had
carried three times the bytes that they need.

**Cause.** Every holder got its transfer at once, and each was judged alone. On a full link all looked stalled, so backups divided
it further, and then all were cancelled.

**Fix.** `upload.Link` admits requests to a window that grows with the bytes delivered, for all batches together. Time in which
the link as a whole progresses slowly does not count toward a request's timeouts, up to a factor of 6, so that one trickling
holder cannot keep a paused one alive for ever. docs/design/uploads.md has the values.

Rejected: longer timeouts alone, since with hundreds of transfers each falls below the holders' minimum of 64 KiB a minute; and
pausing surplus transfers once they run, for the same reason.

**Test.** `TestSlowUplinkSendsNoByteTwice`, in virtual time, with and without the holders' counts; seen to fail without the fix.
The fuzz test of replies, which builds its batch by hand, is given a link. `field/slow-uplink-publish-collapses` passes unchanged,
in 121 s and 127 s for the whole script, and with `--control` in 21 s.

**Cost.** A command starts with 8 large requests instead of 128, and opens more as bytes arrive. The effect on a fast, distant
link was not measured.
