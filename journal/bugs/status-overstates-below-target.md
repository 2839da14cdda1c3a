# `status` overstated the files below the target

**Found and fixed by** models.

**Cause.** A shard was counted file by file only if it was at risk and a holder had a gap. Otherwise a partial holder counted for none of its files: 100 below the target where 40 were.
The same happened, also in a shard at risk, to a holder whose audited epoch was behind. Two more errors showed in the tests: a shard at risk named 0 holders for a file with 2,
and of two servers of one operator only the first was asked.

**Fix.** Every shard below the target with a partial holder is counted by file, over all servers of the window's operators.

| Option | Result |
|---|---|
| Count every shard with a gap by file | One cheat that claims a gap in each shard would make every server scan its window's shards, in a healthy mesh too |
| Wait 20 s for the pages of safe shards, as for those at risk | One cheat could delay every report of a risk |
| Below the target only, with 2 s for the pages of safe shards | Chosen. Files whose page is missing are stated as unknown |

**Cost.** Not measured. A healthy mesh scans no file. The interval between scans is at least five times a scan's duration, as before.
