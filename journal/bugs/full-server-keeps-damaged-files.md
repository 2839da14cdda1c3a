# A full server repaired only 64 damaged files

Found by the fourth operations tester, a model. Of 120 files that one scrub had quarantined, 56 stayed at 3 holders.

**Cause.** Past 64 losses a server retracts shards and forgets their missing files. A full one then fetched a shard only if all of it fitted, although a repair in place needs no space.

**Fix.** A full server lists its quarantine and fetches each live file in it, [as a draining one does](drain-skips-quarantined-files.md). A quarantined link frees no space, and is left out.

**Test**, seen to fail without the fix: `TestFullServerFetchesEveryQuarantinedFile`. The script passes with and without `--control`.

**Cost.** 256 directory listings in 30 s on a full server. Those repairs can start 30 s after the others.
