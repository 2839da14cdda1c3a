# wget's update resends a copy that has lost its dates

**Found by** the serving reviewer, a model: `serving-review/wget-update-resends-unchanged-tree`. After `touch`, each update of 100 files of 60 kB moved 6.1 MB, against 70 kB at ef5c8d4.

**Cause.** It is the cost of [a fix](wget-keeps-truncated-file.md): wget gets 200 for a later date. It discards the body if the size is equal, and does not date its copy again.

**Open.** A complete copy with a later date and a truncated one send the same request. A 304 keeps the truncated file, which is worse.

**Test.** `TestKnownIssueWgetIsSentACopyWithALaterDateAgain`.

**Script.** It still shows the cost. Its control passes.
