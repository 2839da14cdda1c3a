# `publish` could print a URL without a host

**Found by** the third clients tester, a model. It was read from the code.

**Cause.** Without a certified address the host comes from the list of servers, whose error was ignored.

**Fix.** The URL then names `--server`, or else the archive file's first server.

**Test.** `TestPublishedURLHasAHostWithoutAServerList`, seen to fail. Not reproduced with processes.

**Cost.** That server may be unverified or offline.
