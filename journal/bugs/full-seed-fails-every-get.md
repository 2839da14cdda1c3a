# One seed that was not current stopped every reader

Found by the reviewer of the confirmation, a model. The archive file from `init` names only the founder. With its disk full, `get` exited 5 by path, epoch and hash, although
three current servers held the file. In 420af68 the read by hash succeeded. With the founder cut off, `get` used its old epoch, with a warning.

**Cause.** A client learned other servers only from a holder map, which it fetches after four reads, and with a query that such a seed refuses too.

**Fix.** If a client knows only its seeds, and they refuse with 503 or cannot confirm, it fetches one's directory of servers and asks again. The query is pinned to epoch 0, so a server answers it however far
behind it is. The directory names every active member, whereas a cut-off server's holder map shrinks. Letting the full server answer from its old epoch was rejected,
since that [served retired files](full-disk-serves-retired-file.md). So was fetching the directory before every poll, which costs each command a request.

**Test.** `TestReaderPassesAnOnlySeedThatIsNotCurrent` failed without the fix, in each of its three cases.

**Script.** `freshness-review/full-seed-fails-every-get` passes, also with `--control`.

**Cost.** At most one further request in 10 s, and one repetition of the failed query. An only seed that is down still stops a new client.
