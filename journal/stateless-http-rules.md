# Stateless rules for standard clients

**Problem.** A table of unfinished responses, keyed by address and User-Agent, kept wget and rclone from joining two versions. A restart, another server,
a socket buffer or a proxy defeated it. Public reports on other servers led a model to six more faults, three of which ended with wrong data and exit code 0.

## Resuming

| Option | Result |
|---|---|
| Remember complete responses too | Rejected by reading: unbounded, and still lost in a restart |
| Redirect wget to `/epochs/N/files/PATH` (chosen) | wget resumes at the target, so no time bound is needed. It costs wget one round trip for each file that it downloads, and no other client anything |
| Redirect to `?epoch=N` | Not built: `--trust-server-names` would put the query in the file's name |
| Redirect rclone | It resumes at the original URL |
| 412 for every client's range after a replacement | Not built: DuckDB, pyarrow and GDAL read ranges without validators, and would fail for minutes after each update |
| 412 for wget and rclone, without a time bound | Not built: `rclone mount`, and every copy above 250 MiB, would fail on a replaced path for good |
| 412 for 10 minutes (chosen) | Sound only if the resume falls in that period, so a response to rclone ends once its version is replaced |
| A period that grows with the size, in place of ending the response | Not built: 28 hours for 100 GiB at 1 MiB/s |

**Cost.** The old table refused ranges only after an interrupted download. Now any rclone range is refused in the period: `TestKnownIssueReplacementBlocksRangesOfRclone`.
rclone cannot finish an unpinned file that is replaced more often than it can download it.

`TestDefaultsOfWgetAndRcloneNeverJoinTwoVersions` replaces a file in mid-download, with the real programs, at a mirror, a gateway and the stable address.

### After the period

The period left three joins: a late resume of rclone, a new `wget -c`, and `curl -C -`. A stateless rule sees only the request and the manifest, so the question
for each program is which right requests equal its resume.

| Program | Right requests that equal a resume | Rule |
|---|---|---|
| wget | `--start-pos`, and a resume of the live version. Its own resume goes to `/epochs/N/` | 412 without a time bound. The bound had only been copied from rclone's rule |
| curl | `-r N-`, and a resume of the live version. htslib, GDAL, HDF5 and DuckDB have other User-Agents | 412 for an open range, without a time bound. A cache may not store such a file for curl |
| rclone, the file has grown | | None: rclone compares the sizes itself, and starts again |
| rclone over S3, the file has shrunk | None. The resume ends at the last byte of the old version, beyond the file | 412 without a time bound. rclone had taken the new size from `Content-Range`, and exited 0 |
| rclone, equal size | A seek of `rclone mount` or `cat --offset`, and the last part of a copy above 250 MiB | The period. The rest is rclone's limit |

`TestLateResumeOfRcloneJoinsOnlyVersionsOfEqualSize` shows that the resume and `cat --offset` are the same bytes on the wire, so any function of the request and the manifest
answers both alike. A longer period only moves the bound. Two options were rejected by reading:

- Refusing offsets that are not multiples of 4 KiB would spare a mount. But a TLS record or a killed server ends a response at such a multiple too, and no large replaced file could ever be resumed.
- rclone checks a whole copy against `x-amz-meta-md5chksum`. The manifest has no MD5, a server would have to read the whole file before its first answer, and the HTTP backend has no such check.

## The time of a version

The period and S3's `LastModified` both need the time of publication. The first plan was to read the certificate of the version's epoch. That was wrong:
servers delete old certificates, and a gateway would verify one chain for each epoch of a listing. Format 4 entries therefore carry their header's time, in 5 bytes.
A proposal's manifest root now depends on its time, which costs nothing, since every proposal is built anew.

I first added 5 s to that time, so that a download just before a new version becomes visible would not look newer. `s5cmd sync` then copied nothing and exited 0:
it omits keys whose date is in the future. Clamping would still have omitted keys of later pages. The date is now exact, with the same race as in S3.

HTTP's `Last-Modified` stays the [source's time](http-dates.md), which users keep on their copies.

## Caches

squid revalidated its copy, got 304, and then answered wget's `If-Modified-Since` itself, so a partial file stayed. Refusing only the revalidation would work for squid,
but any cache may evaluate a condition on a response that it has just stored. Responses now vary by User-Agent, and those to wget and rclone may not be stored.
A site cache therefore keeps one copy for each program, and none for those two.

## Redirects of the stable address

git derives its base URL from the target of its first redirect, which must end like the request, and follows no later redirect.

| Target | Result |
|---|---|
| The hash URL | git refuses it |
| No redirect for git's first request | git then meets a redirect that it does not follow |
| `/epochs/N/`, with the file's epoch | Derived URLs would read other files in that old epoch |
| `/epochs/N/`, with the newest epoch | Every read would wait for a mirror that is an epoch behind |
| `/version/TAG` before the original path and query (chosen) | The tag pins one path, and is ignored for the others |

## Recognizing S3

An anonymous request of the AWS SDK for Go 1 has no sign but its User-Agent. No answer to a directory's name suits both protocols: wget and curl need the 301.
A list of S3 libraries failed in the wrong direction: an unknown one followed the 301 and saved the listing as an object. The 301 now needs a known web client or `Accept: text/html`,
and any other client gets a 404 that names the slash. That costs Go's and Python's own HTTP clients the redirect, and an error is better than a wrong file.
With a final slash, the request of an unknown S3 client equals the documented request for a listing, so that remains the client's limit. No file has such a key.

## Python

No portable call fills an inode atomically. `fs.get` now writes an inode only while it has a temporary name and no other. It renames over a hard link, and refuses a locked file,
an open file that cannot be linked, and a read-only directory. Each of those was written in place before, and kept a prefix after a kill.
