# What grows in the ledger

**Problem.** In the [soak](promise-check.md), at about one epoch a second, the ledger grew by 9 MB in 25 minutes while few files were added.

`go test ./internal/ledger -run MeasureGrowth -v -growth-duration 26m` certifies epochs of 68 voters that each add one file, and sums the stored values by key prefix.

| Part | Bytes for each epoch | Bounded before? |
|---|---|---|
| Certificate | 4,183 | **No**, unless the epoch was empty |
| Index entries | 170 | Real content |
| Manifest pages, current and replaced | 1,500 at first | Replaced ones go after 10 minutes |
| Lists of replaced pages | 118 at first | The same |
| Change set | 1,050 | The last 32 |

Certificates are 6.3 MB of the soak's 9 MB in 1,500 epochs, and would be 280 GB a year at that rate with 150 voters. Pins and voting state are outside the ledger, and had limits.

| Option | Result |
|---|---|
| Keep only the last 10,080 epochs | Not built. An ordinary archive would lose, after a week, the record of who accepted each file |
| Keep only headers of old epochs | Not built. It still grows, and a header proves nothing once the empty epochs between them are gone |
| Keep those of the last 2^20 epochs | Not built. That is two years for an idle archive, which needs no limit, and 9 GB for a busy one |
| Keep those of the last 65,536 epochs with a change | Chosen. 580 MB at most, and no loss for 18 years at 10 changes a day |

The released manual says that these certificates stay for good, and they cannot be recomputed. So a server records an epoch at its first deletion, and never deletes one from before it.
The count needs no stored cursor: every 256 epochs, a scan of at most 65,536 keys finds the oldest to keep, and reads no value.

## On disk

One run of that command, with both limits lowered to 1,024 and 10 epochs a second, on a shared machine. The 1,280 certificates from before the first deletion stay.

| Epoch | Certificates, MB | Index and pages, MB | Pebble's blob files, MB | Its tables and logs, MB |
|---|---|---|---|---|
| 2,560 | 9.6 | 1.8 | 11.0 | 16.5 |
| 5,120 | 9.6 | 2.4 | 23.0 | 14.3 |
| 10,240 | 9.6 | 4.0 | 39.8 | 16.7 |
| 12,800 | 9.6 | 5.0 | 41.9 | 20.0 |
| 15,360 | 9.6 | 5.7 | 34.4 | 17.9 |

Without the limit, the certificates alone would be 64 MB by then. The blob files level off late, at about three times their live values: Pebble rewrites one only after 10 real minutes,
which is 6,000 epochs here. The default limit was not reached in any run.
