# What an import trusts, and the move to the AWS SDK

Testers here are models. Figures are from a shared 32-core machine at a load of 80 to 130. No request went to Amazon or to instance metadata.

**Problem.** Model testers showed 18 bugs in imports. Six came from minio-go or from our own reader of the AWS files, one of which sent a token to another profile's endpoint. Most others came from taking a listing or a header for proof.

## The library

| | Program | `--version`, 400 alternating runs: least, median | Dry run of 3,003 objects from SeaweedFS |
|---|---|---|---|
| minio-go and 150 lines of configuration | 67.8 MB | 19.7, 33.2 ms | 0.7, 0.6, 0.8 s |
| aws-sdk-go-v2, chosen | 76.9 MB | 19.5, 33.7 ms | 0.7, 0.6, 0.9 s |

The SDK's `config` alone, for a client of our own, would have saved 6.9 MB and kept signing, addressing and retries here. We expected a slower start, as [the first comparison](importing.md) found. At this load none shows: the SDK's initializers replace minio-go's.

The SDK needed these corrections:

| Its default | Ours |
|---|---|
| Skips an unreadable file, and a first section after a byte order mark, so requests would go to Amazon | Refused |
| Quotes malformed output of a `credential_process`, with its secret | Removed from the error |
| Requests instance metadata for `defaults_mode = auto`, for a key without a secret, and for some `role_arn` profiles | None of them does. `role_arn` stays refused |
| Ignores the `services` of a profile if `AWS_ENDPOINT_URL` is set but empty. A shuffled test run showed it | An empty variable is unset |
| Signs `Accept-Encoding`, which proxies rewrite | It is set after the signature |
| Has no check that a page is a listing or has a token, and follows no region | `bucket_transport.go` and `bucket.go` |

We kept its rule that `AWS_ENDPOINT_URL` applies to token exchanges too. The opposite sends the token of a local store's web identity to Amazon.

## Validators

A differing ETag or time used to prove a change, which no pair of replicas can pass.

| Option | Outcome |
|---|---|
| Compare only the fields that both responses have | Fixes a 206 without a time, but not replicas |
| Retry until the first replica answers | With two replicas and 8 attempts, 1 request in 256 fails, and a real change costs 25 s |
| Ignore validators, and compare the bytes at the end | A resumed download could join two versions, which `--incremental` shows before that check |
| Chosen: the bytes decide between downloads, and validators within one | A file whose responses differ is not cached, and is downloaded once more |

## A listing is no snapshot

| Option | Outcome |
|---|---|
| Fail for every new object in the last listing | A growing bucket could never be imported |
| Fail unless the new object is dated after the first listing | Built first. It trusts the store's times, misses an object that is written again later, and fails only after all uploads |
| Chosen: repeat a listing of several pages at once, and require equality | No clock, and it fails before any download. It costs a third listing |

## Pages and codings

Sniffing the bytes of an HTML response would accept mislabeled CSV, but also a plain "Access denied", so the label decides. A bucket's HTML objects are not checked, since its listing confirms their sizes.
Decompressing a `Content-Encoding` would remove ranges and known sizes, so it is refused. One flag overrides both refusals. An error page with another type and status 200 remains undetectable.

## Rate limits

A pause and a concurrency limit for each host were suggested. Each request obeying its own `Retry-After`, and counting no overload while any other body is read, passed both cases with no shared state but a counter:
62 URLs at 60 requests in 40 s took 124 s with the mesh's start, and six files of 15 s behind nginx's `limit_conn 2` took 44 s.
