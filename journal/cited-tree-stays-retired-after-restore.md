# A restored version stayed retired for one reader

Found by the reviewer of the confirmation, a model. After `restore-versions`, `get -r --epoch N` still exited 4 for a reader who had tried it before, in a healthy mesh. 420af68 does the same.

The cause, the fix, the tests and the cost are those of [cited-tree-returns-retired-file](cited-tree-returns-retired-file.md): nothing in the command advanced the saved checkpoint.
A long-lived client can still list the old state for up to a minute.

`freshness-review/cited-tree-stays-retired-after-restore` passes, also with `--control`.
