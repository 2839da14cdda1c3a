# On a slow uplink, `publish` exits 5 although its change is certified (open)

**Found by** the saving reviewer, a model, on real processes. An update of 2,500 files ran over 256 kbit/s with a queue of 2 s. It was readable after 60 s, and exited 5 after 87 s. Release 420af68 fails too.

**Cause,** by reading. The timeout restarts only while the change is written to the socket. It also covers the draining of that buffer, and the verification, which sends every path again.

**No fix was tried.** In one of the fixer's two runs the change was still not readable at the exit, so a separate timeout for the verification would not suffice.

**Test:** `TestKnownIssueSlowVerificationFailsACertifiedSave`.

The script of [publish-fails-on-slow-uplink](publish-fails-on-slow-uplink.md) can end with the same error, after 5,000 of its 20,000 files. On a loaded machine it did so once on 79c68a1 and once on ef5c8d4,
and passed on e46d4e0. That this is the same bug is inferred from the message.
