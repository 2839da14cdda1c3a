# One `publish` took effect twice, and undid a retirement

**Found** by the history tester, a model. A published a path, B retired it, and A's command then published it again. Both exited
0.

**Cause.** Two mistakes. The client judged an operation by the path's latest version, so its own ended version looked like another
publisher's change. And a small save was submitted while the first poll still ran; when that poll ended after the retirement, the
client took the conflict for a plan on an old epoch, and planned again.

**Fix.** The upload still overlaps the poll, but no change is submitted before the poll has ended and every prior has matched in
its epoch (`comparePriors`). A command plans again only before its first submission. `operationSearch` then reads the versions
after the prior, newest first: one with the operation's bytes means that it took effect, whatever followed. Deletions, retirements
and restorations are judged in the same search.

Rejected: the search alone. On a plan from a server that is behind, an equal version that was published and retired before the
command began would count as its effect, and the command would report success for a path that is 410. Also rejected: the epoch in
the server's answer, which is unsigned.

**Test.** `TestLatePollDoesNotRepeatARetiredPublication`, seen to fail with a fourth epoch. `history/publish-undoes-retirement`
passes, unchanged, with and without `--control` (one run each).

**Cost.** A small save waits for its poll before the submission, where it used to wait before the result. With a silent server in
the poll, that wait and the certification add up. Not measured.
