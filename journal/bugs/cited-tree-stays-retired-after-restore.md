# A restored version stayed retired for one reader

Found by the reviewer of the confirmation, a model. After `restore-versions`, `get -r --epoch N` still exited 4 for a reader who had tried it before, in a healthy mesh. 420af68 does the same.

The cause, the fix, the tests and the cost are those of [cited-tree-returns-retired-file](cited-tree-returns-retired-file.md): nothing in the command advanced the saved checkpoint.
A long-lived client can still list the old state for up to a minute.

`freshness-review/cited-tree-stays-retired-after-restore` passes, also with `--control`.

The reviewer also read that a cut-off server answered 410 for `/epochs/N/files/PATH` although the version might have been restored since. It answers 503 for a version that
`restore-versions` can restore; other retirements are final. `TestIsolatedServerDoesNotCallARestorableVersionRetired` failed without that. It was not shown with real processes.
