# Purged bytes stayed after a failed report of an abandoned history

Found by the second storage reviewer, a model. One write of `lost-changes.json` failed. A purge then left the link in `files/`, even after a restart, and no pin expired before that restart.

**Cause.** The report ran once for each start, and only it names the links. Once the purge had deleted the object, the repeated report did not recognize its earlier link.

**Fix.** A failed report is repeated after 1, 2, 4 and up to 32 epochs, and at each administrative change, such as a purge. It lists a link that exists already.

**Tests**, seen to fail without the fix: `TestReportIsRepeatedAfterAFailedLink` and `TestRepeatedReportFindsItsLinkWithoutTheObject`. The script passes with and without `--control`.

**Cost.** A report that always fails scans the abandoned manifest, and logs its error, every 32 epochs.
