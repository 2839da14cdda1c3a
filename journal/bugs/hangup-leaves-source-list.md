# A closed terminal or pipe left `mirrormesh-source-*` in TMPDIR

**Found by** a model tester: `use/hangup-leaves-source-list`.

**Cause.** SIGHUP and SIGPIPE ended the process at once.

**Fix.** SIGHUP cancels every command but `serve`, unless it is ignored. A publisher's command gets an error for a closed pipe. Other commands have no temporary list, so `ls | head` still ends silently.

**Tests.** `TestHangupCancelsACommand` and `TestPublishSurvivesAClosedPipe` failed without the fix.

**Cost.** None.
