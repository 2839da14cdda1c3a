# A lost save that could not be linked was deleted

Found by the second storage reviewer, a model. `link` failed with ENOSPC during the report of an abandoned history, and the expired pin then deleted the last copy.

**Cause.** Every error of the link counted as an absent object, and the report released the pins.

**Fix.** The report is still written, after `failed-links.txt`. While that file exists no pin expires, and the report is [repeated](failed-report-keeps-purged-file.md).

**Test**, seen to fail without the fix: `TestReportIsRepeatedAfterAFailedLink`. The script passes with and without `--control`.

**Cost.** Where hard links are refused for good, uncertified uploads stay until the operator deletes the abandoned history. The log says so.
