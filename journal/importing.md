# Importing from S3 and from URLs

Testers and reviewers here are models. Every figure is from a shared 32-core machine under load. No request went to Amazon: the servers were SeaweedFS, nginx and mocks.

**Problem.** An archive in a bucket had to be copied to a disk before `publish`.

## The library

Every `get` pays for its initialization. The time is the sum of each package's least of 40 runs of `GODEBUG=inittrace=1`.

| | Program | Initialization | Configuration |
|---|---|---|---|
| None | 56.7 MB | 4.3 ms | |
| aws-sdk-go-v2 | 68.8 MB | 6.6 ms | All |
| Only its `config`, for a client of our own | 61.8 MB | 6.4 ms | All |
| minio-go, chosen at first, and [replaced](imports-and-the-aws-sdk.md) | 58.6 MB | 5.8 ms, of which 0.7 ms in its own packages | Credentials, without `role_arn`. Endpoints and regions are 150 lines here |

A second program would cost `get` nothing, but every package would have to ship it. It was not built.

## One download or two

Hashing a batch and then uploading it would download each byte once, but a private key would then be found after other files were staged under their public names.
So the scan covers every object first, and keeps what fits in a bounded space, preferring small objects. A larger source is downloaded twice.

| SeaweedFS on loopback, load 650 | `s5cmd cp` | Dry run | Import, one server | Repeated |
|---|---|---|---|---|
| 10,000 objects of 25 KB | 6.1, 10.4 s | 7.5, 7.9 s | 15.1 s | 4.3 s |
| 1 GiB | 3.3, 2.3 s | 10.1, 7.1 s | 16.3 s | 0.09 s |

A copy is downloaded and then scanned, in one stream, since the search of a zip file starts at its end. Above half the space the search uses ranges, one for each member.

## What the tester found

| Fault | Cause | Fix |
|---|---|---|
| `--delete` removed 51 of 1,051 paths | The library takes any well-formed XML with status 200 for the last page | The transport requires a `ListBucketResult` with `IsTruncated` |
| "Unchanged" after a change of a weak ETag | It was dropped, since it proves no equality | It is part of the version, beside the time |
| "Unchanged" after a redirect moved to a file of the same size and time | nginx makes its ETag of those two | The target's path is in the cache key. During an import the bytes decide, since some paths differ with each request |
| 1,000 objects of 20 bytes at 50 ms failed after a dry run, in 113 s | An upload opened them in turn, which looked like a stalled holder. We had expected that to be only slow | It fetches 32 ahead: 10 s with seven servers |

The library also ends a cancelled listing without an error. Both would have made a partial listing look complete, and each has a test.

## Room

Attestations say only whether a server is full, and certified capacities say nothing of what is used. A dry run therefore asks each server for its free space, with a publisher's signature.
