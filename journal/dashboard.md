# Dashboard

**Problem.** Every server shows the mesh to anyone, with 1,300 servers and directories of 100,000 files, and other parties
choose most of the text on it.

**Choice.** Templates rendered on the server, with no script, and a content security policy that allows none. A listing
shows 200 names and continues after the last one, so a page costs the same anywhere in a directory. The list of all
mirrors shows 12 servers of each operator. No other design was built.

`go test ./internal/dashboard -run '^$' -bench Pages -count 3`, on 32 cores of an AMD EPYC with a load average near 600
from other work. 100 operators, 1,300 servers, 100,000 files in one directory, a ledger in memory. The status report is
a fixture, so the time to build it is not included.

| Page | Time, best to worst | Size |
|---|---|---|
| Overview | 0.5 to 0.6 ms | 6 KB |
| All mirrors | 44 to 51 ms | 476 KB |
| First page of the directory | 5.9 to 6.7 ms | 48 KB |
| Last page of the directory | 5.9 to 6.8 ms | 48 KB |
| One file with its holders | 0.4 to 0.5 ms | 6 KB |

**What was wrong at first.** At a width of 360 pixels, screenshots showed the state and the reason of each mirror outside the
screen, and a hash widened the page of exclusions. Rows now stack, and the browser test fails on any horizontal overflow.
The limit of 12 rows could hide the one failing server of a large operator, so such servers now come first. The overview
told readers to compare the archive ID on the page, which proves nothing about the file that they download.

**The test can fail.** With an image from another origin added to the layout, the browser test reports both the request
and the policy violation. `-screenshots DIRECTORY` writes each page at both widths.
