# The checker took a download that a retirement ends for a failure

**How it showed.** One run of the upgrade test from 420af68 violated "reads succeed". A plain read of 2 MiB began in the millisecond in which its file's retirement was acknowledged,
got 1 MiB, and ended with "unexpected EOF". The server logged that it had aborted the response for that retirement.

**Cause.** The rule was wrong. The manual promises that a server stops serving a retired file, downloads in progress included. After the header, a short body is its only means.
The release behaves so too.

**Replacement.** The rule permits a failed read only if it is plain HTTP, received bytes of a version, ended with a short body, and a write that retires that version had begun by then.
Its bytes and its staleness are still checked. `TestOnlyARetirementPermitsAShortPlainBody` has that case, which failed before, and five near misses that remain violations.

**Review.** An independent reviewer, a model, found the old rule wrong and the replacement too lenient: its permission never expired, also after an unacknowledged retirement or a replacement
during the format's upgrade. With the reviewer's correction it ends 3 minutes after the write, as for stale reads. `TestRetirementLongAgoPermitsNoShortBody` has both cases.
