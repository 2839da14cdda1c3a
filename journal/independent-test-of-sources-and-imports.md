# Independent test of sources, local copies and imports

The tester is a model that did not write the fixes. It read them, and ran the programs against four servers on loopback, with mock web and S3 servers. It then fixed its finds, so nobody else has tested those fixes.

## Finds

| Find | Entry |
|---|---|
| A resumed stage published bytes that had been retired meanwhile | [resumed-stage-publishes-retired-bytes](bugs/resumed-stage-publishes-retired-bytes.md) |
| A refusal named one file, and its flag applied to all. An empty file was refused | [refusal-names-one-retired-file](bugs/refusal-names-one-retired-file.md) |
| The exclusions of tar and rsync protected nothing, and `'*,v'` was refused | [exclude-guard-misses-name-of-tree](bugs/exclude-guard-misses-name-of-tree.md) |
| An import trusted an empty probe, and ignored a URL as an exclusion | [url-import-trusts-empty-probe](bugs/url-import-trusts-empty-probe.md) |
| Unopened members of a nested zip file got no warning | [key-search-passes-nested-zip](bugs/key-search-passes-nested-zip.md) |
| `fs.get` with `maxdepth` misnamed a sole file | [python-get-misnames-sole-file](bugs/python-get-misnames-sole-file.md) |

Open: compression inside another container, such as `.deb`, and the old `.lzma` format get no warning from the search for keys (`TestKnownIssueCompressionInAnotherContainerGetsNoWarning`). An import saves a sign-in page that has no `Content-Type`, like any error document that is not labelled as HTML.

## What held

- 27 scripts of the fixed bugs, and 11 older or repeated ones after all of these fixes but that of URLs.
- The hash cache, against a rewrite with the same size and time, and writes through a mapping, in `publish`; against the first in `get -r`.
- 29 compressed and plain files, each twice: the second dry run gave the same refusal or warning. No clean file got either.
- The refusal of retired bytes against servers of b6a80594. Bytes with 20 retired versions and one readable one were accepted.
- `get -r --delete` kept `.git`, `.hg` and the archive file, and `..` after a link was followed.
- 285 of 288 forms of `fs.get` agreed with fsspec's memory file system. pandas, Dask, Zarr and the three caches passed the check of storage options.
- URLs with short ranges, no ranges, false sizes, a change in a broken response, status 202 or 204, or a late sign-in page were saved rightly or refused.

## Changed tests

- `TestKeyAtAnyDepthIsFoundOrItsFileIsTooDeep` and `TestDryRunRefusesPurgedBytes` are stricter than before. The history recorder and the mount tests change only their set-up.
- Two cases of `TestObjectThatChangesDuringTheImportIsRefused` leave the refusal to the hash. On the real programs, other bytes of the same size still ended the import with exit code 1.
- `TestAWSConfiguration` keeps every case.

## Leads

- A license that was retired with its data set, and is readable nowhere, needs `--allow-retired` once.
- A retirement at another path does not stop a running `publish` that has already checked that file.
- `--exclude current/private`, where `current` is a link to `2026`, still publishes `2026/private`.
- `fsspec.open(url, block_size=…)` and `cache_type=…`, which had no effect, now raise `ValueError`.
- Not run: NFS, SMB, real S3 stores, mounts, and damaged copies of an unchanged file.
