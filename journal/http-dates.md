# Dates for plain HTTP clients

**Problem.** `Last-Modified` was the published modification time. After a replacement with an equal or older one, `wget -N`, `curl -z` and rclone
kept the old bytes and exited with 0. `TestClientsThatRelyOnDatesSeeEveryReplacement` showed it for each.

| Option | Result |
|---|---|
| 304 only for the exact date, as nginx does | Not enough. An equal date matches, and curl and wget discard a 200 that is not newer than their copy |
| The time of the epoch that added the version | Not built. It needs that epoch's header on every server, and loses the published time |
| Raise the time when a change is applied | Not built. It needs format 2, alters what was published, and repairs no existing entry |
| Derive an increasing date from the path's versions (chosen) | Equal on all servers, with no format change. One scan of adjacent entries, remembered for replaced paths |

`curl -z` without `-R` sends the time of its download, which says nothing of the version. For a replaced path that gets a 200 without `Last-Modified`,
so that curl keeps it. Such a client downloads the file every time. So does any client of a path that has had a version dated in the future, until that date.

micromamba ignores `no-cache`. With `max-age=0` it saw a `repodata.json` that was replaced with an equal time.

**rclone and colons.** rclone 1.60 requests the directory `a:b` as `./a:b/`, and drops every link that does not resolve below that path. Resolving a link removes
the dot, so it drops all, and `sync` deletes the local files. A listing requested that way now links to `../%2E/a%3Ab/NAME`: the escaped dot survives.
The manual still recommends `rclone copy`, because `sync` also deletes a file after one failed `HEAD`.
