# Changes beyond the first 100 were unreachable, and a live path was "retired"

Found by the dashboard tester, a model, in a browser on 24 servers. It has no script.

**Cause.** The page had no cursor, and the kind of a row ignored whether its version had been superseded.

**Fix.** A cursor of an epoch and a count continues the list. A cursor of a key was rejected: one entry can have two changes in one epoch.
A superseded version is "old version retired", "purged" or "restored". No total is shown, since it needs a scan of the manifest.

**Tests.** `TestPagingListsEveryChangeOnce` (100 of 500 changes) and `TestRetiringAnOldVersionDoesNotListThePathAsRetired` failed before the fix.
Another model saw the first fail without the link to the next page, and the second without the prefix "old version".

**Cost.** A later page reads the changes of all pages before it, so it counts as a search and ends with 503 after 5 s.
