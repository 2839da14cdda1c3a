# Twenty retired files blocked the download of a cited epoch

**Found by** the clients tester, a model: `clients/retired-files-block-cited-download`. Ten runs of `get -r --epoch` fetched 0 to 2 of 500 readable files.

**Cause.** Retired files counted toward the 20 failures that stop a download, and they fail at once in every run.

**Fix.** Retired files and invalid names do not count. The first 20 are named, and the command still fails.

**Test.** `TestRetiredFilesDoNotStopTheDownloadOfACitedEpoch` failed before the fix.

**Script.** It passes, and so does its control.
