# `publish` saved partial files and excluded content, and skipped a valid link

**Found by** the clients tester, a model, as three leads.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| It saved a `.mirrormesh-*.part` file, which `get -r` refuses | The walk did not know those names | It skips and names them | `TestPartialDownloadsAreSkipped` |
| A link published `.git/config` or an excluded directory | The filter saw only the link's name | It also sees the resolved name. A match is refused, like a link out of the source | `TestLinkToExcludedContentIsRefused` |
| With `--skip-special`, `EIO` from `readlinkat` skipped a valid link, with exit code 0 | Every error counted as a property of the link | `stat` must confirm that the link is broken | `TestOnlyAPermanentErrorSkipsALink` |

Each test was seen to fail without its fix. `--delete` keeps a skipped path, so the third bug deleted nothing.

Links to git-annex objects still count as copies, since they are a working tree's files. Rejected: leaving out a link to excluded content, which would silently shrink a source that relies on it.

The first fix for `EIO` classified the error of `os.Root.Stat`. Its test passed, but the program under `strace` fault injection still skipped the link: `os.Root` reports a failed `readlinkat` as `ELOOP`.

**Cost.** A path resolution for each entry that is or is under a link. Not measured.
