# Power loss and device errors on real file systems

A model ran these on ef5c8d4. Each of four servers had its own file system on a loop device, and three publishers saved directories of 1 to 100 files.
A round ended with the file systems' shutdown call, which discards what is not synced, as a power loss does. It does not model a device's volatile cache.

After the restart, `get -r` downloaded everything to a fifth file system, which was then shut down too.

| Fault | Rounds | Result |
|---|---|---|
| Power loss, ext4 | 6 | All 25,043 confirmed files were read |
| Power loss, XFS | 6 | All 23,842 confirmed files were read |
| The devices run out of space and fail writes, then power loss and `e2fsck` | 54 | In 51, every confirmed file was read. In 3, [an epoch was lost and saving stopped](bugs/failed-sync-shows-unsynced-epoch.md) |

No server was excluded in a round that finished. After the last shutdown no downloaded file had wrong bytes.
