# On a slow uplink, `publish` starved its own change

**Found** by the command-line tester, a model. At 2 Mbit/s, 20,000 files ended with exit code 5 and no file saved, and the message
blamed the quorum.

**Cause.** A change of 1 MB shared the link with 21 uploads, and the timeouts of its request and of its batch included the time to
send it.

**Fix.** Both timeouts start when the change has been sent. Uploads share a window
([slow-uplink-publish-collapses.md](slow-uplink-publish-collapses.md)), and pause while a change has been on its way for more than
2 s, since a server gives a change only a minute to arrive. A pause lasts at most 10 s for each write, so that holders do not end
the uploads.

**Test.** `TestTimeoutStartsWhenTheChangeHasBeenSent` and `TestPriorityFlowGetsASlowUplink`, both seen to fail without the fix.
`cli/publish-fails-on-slow-uplink` passes unchanged: the save took 522 s. It passes with `--control` too.

**Cost.** Uploads wait for a change on a slow link. The lookups that follow a change are still hedged there, which wastes some of
the link.
