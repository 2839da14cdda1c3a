# An update lists only what has changed

## Problem

With the hash cache, an unchanged `get -r` of 37,000 chunks took 0.58 to 0.84 s, and `du` alone 0.51 s. The listing was the rest of the time, and grows with the data set.

## Options

| Option | Result |
|---|---|
| Remember the last epoch, and download the result of `Diff` | Not built. It notices no local change, and needs to know that the last run was complete, with the same selection |
| Store the list of files, and merge `Diff` into it | Not built. The file would have to be trusted. `Diff` also omits a version with the same bytes, so a stored entry could name a retired one |
| Store the manifest pages, and list cached siblings as known pages | Not built. A changed leaf has a changed parent, so the client cannot name the siblings before it has asked |
| Store the pages, and scan the changed subtrees first (chosen) | 0.27 and 0.35 s, with 0.8 CPU-s. The walk is the ordinary one from a certified root, so nothing on the disk is trusted |

The times are from the 28 servers of `benchmarks/data-sets.sh` on a loaded machine. `TestStoredListingDownloadsOnlyWhatHasChanged` bounds the bytes.

A file for each page was rejected, since a million paths would take about 15,000 inodes of a home quota.

## Costs

The changed subtrees are fetched before the first file is compared, so a directory that has been replaced whole starts later. The local side of an update still takes one `lstat` and one lookup for each file, as rsync's does.
The same file lets the progress line have its totals early: a second walk runs ahead of the download, and the first then finds its pages on the disk.
