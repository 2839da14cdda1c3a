# Lost files were "safe again" once they were retired

Found by the third operations tester, a model: `operations3/retired-files-reported-as-safe-again`.

**Cause.** An incident keeps only its peak count of files at risk. `status` and the dashboard called every file safe that had left that count.

**Fix.** They say "no longer at risk", which is all that the count shows. The cases in `client/report/health_test.go` require those words.
