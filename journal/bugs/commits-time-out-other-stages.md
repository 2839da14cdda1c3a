# Large publishes timed out behind each other's commits

**Found by** a model tester. Of eight publishes of 250,000 files on 600 servers, seven failed their timeout.

**Cause.** Mainly [the check of a commit](commit-beside-other-files-stops-saving.md). But each commit also takes an epoch of its own, and a command's timeout allowed only for its own.

**Fix.** A staged change is submitted again after its timeout if a verified epoch has fewer staged operations than when it began. A mesh without a quorum has no such epoch, so it fails as before.

**Test,** seen to fail: `TestStagedChangeOutlastsTheCommitsOfOthers`.

**Cost.** A large command can wait longer than `--timeout` for one certificate.
