# A stop during the report of an abandoned history kept a file that was purged later

Found by the second storage reviewer, a model. The repeated report listed that save without its link, so no purge deleted it.

**Cause, fix and test** are those of [the failed report](failed-report-keeps-purged-file.md): `TestRepeatedReportFindsItsLinkWithoutTheObject`. The script passes with and without `--control`.
