# An independent test of the mount, the caches, revert and tags

A model that wrote none of these features tested them, made the fixes and took these figures. It used real processes on loopback, on a machine that other work loaded heavily, so the times are no benchmark.

## Fixed

Each has a test that failed before.

| Wrong answer | Cause | Fix |
|---|---|---|
| A paused `revert` published bytes again after `retire --all-versions` had returned, and exited 4, which means that nothing changed. One of 34 runs with SIGSTOP at 15 to 70 ms | It answered the retirement's fence by signing a later base. No precondition counts the retirement of an old version | A precondition can count it, and the voters judge that |
| `revert` also exited 4 if the retirement followed its own epoch | It opened its sources again after the certificate | Stored versions are not checked again |
| `get -r`, `ls`, `du`, `verify` and `export` called a wholly retired directory not found | Only `Snapshot.Stat` looked for retired paths | They ask it |
| A mount that started in an unconfirmed epoch gave EIO for absent paths until its restart | The snapshot never asked again | A miss counts once a confirmed epoch has the same one |
| Every `close` waited for the mount's process, although a cached file should cost no request | go-fuse answers FLUSH with success, not ENOSYS. A paused mount blocked the test's own script, which showed it | ENOSYS |

Rejected for `revert`, on paper:

- Checking the sources before each new base. That misses a change that is signed between the retirement's fence and the retirement, unless each retirement becomes a fence too.
- Counting old versions in every precondition. That changes format 3, and makes each update of a directory plan again when old versions are freed.

Rejected for the mount: taking any later confirmation for one of its own epoch. A path that a later epoch has may have been published before the mount started, so it stays an I/O error.

## What held

Nine readers compared every answer with the source: random ranges, listings and absent paths of two tags, through three mounts, a gateway, Python and `get`. All but `get` shared one cache of 24 MiB for 128 MB of files, on 7 servers.

| Faults | Answers | Wrong | Errors | Slowest |
|---|---|---|---|---|
| Random overwrites of the cache's header, index and blocks; moved blocks; truncation; deletion; other sizes; paused and killed writers | 137,143 | 0 | 0 | 3.1 s, the pause |
| A disk of 20 MiB that fills and empties | 39,106 | 0 | 0 | 0.4 s |
| A site cache that is killed and paused, and then flips a bit, halves, replays or zeroes its answers, answers 404 and 410, or hangs | 30,492 | 0 | 0 | 3.6 s |
| Up to all 7 mirrors killed, paused or cut off, or 2 cheating, while epochs advance | About 88,000 | 0 | About 180 "unavailable", none in a mount | 2.9 s |

- **Retirement.** Python, the gateway and a site cache's client refused a cached file as soon as `retire` returned. After 11 s so did the mount: open, empty, replaced and republished files gave EIO, and shared and private mappings SIGBUS. Another path with the same bytes stayed readable. An idle gateway had erased a retired file from the cache after 305 s.
- **Silent mirrors** 10 s after a new epoch: 50 reads from the content cache took 2.1 s in all. An uncached file gave EIO after 16 s with `--outage-timeout 5s`, since the kernel repeats a read. A first run failed only because its cache was too small.
- **A million empty files:** `find` took 12 s and 530 MB. A directory of 200,000 took 2.7 s.
- **`?tag=`** gave the right epoch at the stable address and at a mirror. One that was cut off answered 503 for a tag that it lacked, and for one of a directory above the path.
- `publish --tag` and `retire` work with a site cache.
- After the fix, none of 32 paused reverts left the retired bytes readable.

## Open

- **A nearer tag.** After `tag survey v1`, a change, and `tag survey/2026 v1`, the same `--tag v1` gives other bytes below `survey/2026`. That is the documented rule. Refusing the second tag would let one tag of the root take its name from every data set. It is now refused all the same, because a citation must not change. A tag that is found is then final, which removed the special case for unconfirmed epochs.
- **A slow site cache** looks like one with a slow uplink, which clients would only load further by leaving. Telling them apart needs a sampled request to a mirror.
- **A stopped site cache** looks like a restart to a new process. Fixed later: after one wait in vain, a marker file stops the waits of that user until the gateway answers.
- `revert` of a path that has changed between file and directory was refused. A revert now treats a file at its directory's path as extra.
- Python and HTTP listings called a wholly retired directory absent, and so did `get` without `-r`. [Fixed later](bugs/retired-directory-is-absent.md).

Not tested: users other than root, network file systems, power loss, and a recovery under a running mount.
