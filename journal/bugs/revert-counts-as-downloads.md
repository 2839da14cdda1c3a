# `revert` added its small files to the report of downloads

**Found by** a model tester: `use/revert-counts-as-downloads`. Restoring 1,000 files counted 1,000 downloads.

**Cause.** An offer of up to 1 MiB includes its bytes at once, and `revert` read those from the archive as any reader does.

**Fix.** Its offers include no bytes until a holder has reported their lack, and its reads are uncounted. They bypass the snapshot, whose read-ahead would be counted.

**Test.** `TestRevertIsNoDownload`.

**Cost.** A holder that lacks a small file takes one more round trip. Through a site cache, the gateway's own fetch for such a holder still counts.
