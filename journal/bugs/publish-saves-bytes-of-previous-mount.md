# `publish` saved the bytes of the tree that was mounted there before

**Found by** a model tester: `field2/publish-saves-bytes-of-previous-mount`. Two trees with equal names, sizes and times took turns at one mount point. The second `publish` exited 0 with the first one's bytes.

**Cause.** The hash cache trusted every file system but tmpfs. FUSE mounts and images report the modification time as the change time, and number their inodes in order.

**Fix.** An entry is proof only on [listed file systems](../../docs/design/local-copies.md#the-hash-cache), and the same list decides whether the final check of `publish` reads the file.
The key has the volume ID, since two ext4 images can agree in everything else. In an overlay a file needs a birth time, which images lack: distrusting overlays would make every container read every file.
`get` and `verify` now apply the rule of `publish` too, and store no hash of a file that is open for writing. A cache file of another user is not used.

**Tests.** `TestEntryIsNoProofOnAFUSEMount`, `TestFileThatIsOpenForWritingIsNotStored` and `TestCacheOfAnotherUserIsNotUsed` failed without the fix. `TestEntryOfAnotherVolumeIsAMiss` covers the volume ID. Two SquashFS images, an overlay over each, and two ext4 images gave the earlier bytes before the fix, and the right ones after it, in one run each. The rules for macOS and Windows were only compiled.

**Cost.** On FUSE, SMB and FAT an unchanged `get -r` reads every file once, and `publish` twice. The key has changed, so the first run after the upgrade reads every file. Decay of the medium still changes no metadata, and only `verify` and `--rehash` find it.
