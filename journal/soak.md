# The soak

The problem: the only earlier soak ([promise-check.md](promise-check.md), run J) was not on the final commit, needed a cluster and
throwaway scripts, and had no criterion for "levels off". Its disk grew throughout, and was level only for 10 minutes.
The author of this one wrote no product code. `make soak` repeats it ([method](../docs/checking.md#the-soak)).

## Criteria

These were committed before the first full-size run. The 45 minutes after the scheduled faults are five windows of 9 minutes.
Windows 0 and 1 have writes, window 2 lets their effects end, and windows 3 and 4 have only reads and churn. Each of 34 servers counts with its median in a window.

| Resource | Windows | Limit on the mean | On each server | Why |
|---|---|---|---|---|
| Resident memory, goroutines, descriptors | 0 to 1, 3 to 4, and 0 to 4 | +10% | +50% | The first pair finds a leak for each write, and the last a slow one: 10% in 36 minutes |
| Objects and trees | 3 to 4 | +1% | +25% | Without writes, only surplus copies can add bytes. The design allows them, but they are not level |
| Ledger | 3 to 4 | +2%, and 14 KB an epoch | +25%, and the same | 14 KB is the largest certificate of docs/storage.md |
| Other files | 3 to 4 | +5% | +50% | |

Two more rules separate growth that is accounted for from growth that is not:

- At the end, every object and tree is named by the hash of a file that the test wrote, and no temporary or quarantined file remains.
- In window 4, each ledger is within the sizes of docs/storage.md: (420 bytes a file + 8.9 KB an epoch + 18 MiB) / 0.7.

Every rule of the history checker must be exercised and kept in both records. No generated read may return wrong bytes. None may fail,
except from the kill of all servers until 75 s after their restart: the earlier check measured up to 65 s. Those failures are counted and reported.
