# Leads of the last clients tester

The tester, a model, saw these without a script, or read them from the code. The read fixer, a model, did not reproduce them, and changed nothing.

| Area | Lead | Basis |
|---|---|---|
| Python | Through fsspec's `generic`, a retired file is absent for `isfile`, `cat(on_error="omit")` and a mapper. Those are methods of fsspec's own class | Seen |
| Python | `fsspec.generic.rsync` may open a new epoch for each call | Read |
| Python | `cat(DIRECTORY, recursive=True)` raises `IsADirectoryError` through fsspec's three caches | Seen |
| wget | The manual's command exits 0 after it has shortened names of 241 bytes, and merges two that share their start | Seen |
| Ranges | s3fs's `get`, pyarrow and GDAL send no validator either, so they may [join two versions](bugs/tree-command-splices-two-versions.md) of an unpinned path | Not tried |
| Redirector | `/` answers `Location: /files/`, which leaves a proxy's path prefix | Seen without a proxy |
| Pending log | Without `HOME` there is no log and no warning. A new `.pending` directory is not synced in its parent | Read |
| `get` | With one retired file it exits 4, even if others are only unavailable. No order of the codes is promised, and both are true | Read |
| `get` | A write to a blocked pipe, and the open of a FIFO, ignore the first SIGTERM | Read |
| `get -r` | A path of 2,046 segments costs 9 to 34 s in `--delete`, `verify` and `publish` | Seen |
| Completion | PowerShell | Not tried |

Fixed: [a forged URL](bugs/one-list-invents-a-server-url.md), [`audit --output`](bugs/audit-output-replaces-key.md), [quoting for fish](bugs/dashboard-command-runs-name-in-fish.md), [the probe's name](bugs/get-removes-inner-probe-directory.md),
[aria2 with `*.torrent`](bugs/aria2-crashes-on-torrent-name.md), [a gateway's 410](bugs/address-answers-410-for-corrected-file.md) and [SIGBUS in the `mmap` cache](bugs/python-blockcache-full-disk-kills-process.md).
