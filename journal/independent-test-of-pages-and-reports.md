# An independent test of pages, ZIP, events and reports

A model that wrote none of this code read it, and then used the manual on two meshes of 9 and 10 processes with `--accelerate 10`.
The machine's load average was 70 to 170, and each time below is from one run. Tags and `revert` were tested apart.

## Found and fixed

| Observed | Cause and fix | Commit |
|---|---|---|
| A mirror with a full disk answered 404 for a new tag. A page took 60 s, and a search said "still indexing" | The catalog had confirmed an epoch that the ledger lacked, and tags came from the ledger. Every source now waits 5 s for that epoch, and says that the mirror is behind | 103e4ee4 |
| An excluded mirror showed no warning, and a hash search linked to its own file | The pages had lost the dashboard's warnings, and only some links used the selected mirror | 103e4ee4 |
| A Metalink document counted as a download of 30 MB on each mirror. A ZIP that was closed after 10 bytes counted 25 files | The count was taken where bytes are read. It is now taken where they are sent, so only the socket's buffer still adds to it | 103e4ee4 |
| A ZIP had the member `odd/..\..\evil.bat` | Such a name gets 403. No Windows program was tried | 103e4ee4 |
| `"sea ice"`, `Müller, Zoë` from the page's own citation, `soren` and `O'Brien` found nothing | Punctuation was part of a word, and Unicode does not decompose ø or ł | 94dff9fe |
| By reading: a server that had lost days of counts left a total that looked exact | A statement marks the days without a file. The client names the server if the event logs show it verified then | 5177f616 |
| The sums of data sets and days had no `>=`: 14 downloads stood for 40. By reading: nor had an operator with an excluded server and a working one | Marked | 5177f616, 512be43b |
| Gnumeric read `March 2024` as a date and `TRUE` as a truth value | An apostrophe, also for a formula after a semicolon, which was not tried in a spreadsheet | 9aa92a1d |
| A README of 10,000 nested lists and 44,000 blank lines took 41 s for each request, and unmatched emphasis 1.4 s | Two more quadratic costs of the parser. Both stay text, in under 10 ms | 3053ae14 |
| 350,000 aliased authors made a page of 23 MB in 3.1 s | A limit of 20,000 items. The refusal takes 1.0 s | 3053ae14 |
| Behind a path prefix, the root of the stable address led to 404 | `http.Redirect` makes a relative target absolute | 69ba6511 |
| `*/*/*/*/*/*/*` took 1.1 s by the author's measurement on the stable address | A path with too few slashes skips the glob library: 168 ms in `BenchmarkLargeArchive`. The two were not run as a pair | 94dff9fe |

The tests of the first five rows were run before their fixes, and failed. The others were written with their fixes.
A stable address that reaches no mirror now says so in place of "internal error"; that has no test.

**Rejected.** A mirror with a full disk could serve its stored epoch with a warning, as the old search did. Its index would then show titles that are
retired in an epoch that it knows of, so it answers 503. Marking the total whenever a server's counts begin late would mark every report of an archive that grows.

## Tried, and correct

- A recovery that abandoned a data set: the running stable address dropped it from its search, pages, sizes and sitemap. A partitioned mirror warned, and answered 503 for what it lacked.
- A retired description gave 410 and left the search on a mirror and the stable address, also by tag. With a lost description, an empty search gave 503.
- A file retired during a ZIP, directly after a member that is a ZIP: curl reported the short body, and unzip and Python refused it.
- wget after a cut connection, `wget -c` and `aria2c -x4` gave the same bytes. `curl -C -` refused.
- 300 stalled ZIP readers raised a server from 69 to 205 MB. Another ZIP of 16 MB then took 35 ms; that server's distance to the holders was loopback.
- A crawl of 332 URLs behind nginx with a prefix. Only a hand-written `%2F`, which nginx decodes, gave links outside it.
- 19 malformed or extreme descriptions and 47 such READMEs broke no page. The slowest now take 1.0 s and 0.5 s, and a title of 1 MiB still makes 23 MB.
- Counts were exact through `get`, `get -r`, curl, a ZIP of 1,200 files, a gateway, and a stop during a download. aria2 added 4% of bytes, and a mount 7 small files that it read ahead. No file under `history/` has an address.
- With 3 of 7 operators killed, `events` and the hook had the departures, the quorum and 1,244 files at risk, which three pages listed. The plot's 77.45% is the 23 s of 102 between the events.

Not tried: midnight and clock steps on real processes, colluding logs, a site cache, Excel, and ZIP64.

## Open

- A mirror's first search or sitemap took 8.5 s, and counts lost within one day went unnoticed. Both were fixed later: [the index](data-set-pages.md#the-stored-index), [the counts](history-and-reports.md#counts-that-are-lost).
- A ZIP above a million files is refused only after they are listed, and no CPU budget covers that listing. That limit and the 32 pages in progress have no test.
- A removed server, and so a rotated key, marks every later report with `>=`. The bound is true, but needless.
- One lost README makes every empty search of a newly started server answer 503, until it is retired.

## The changed tests and promises

- **The search tests of e3e29f4a were slightly weaker.** Paging, folding and the text limit are as strict, and the new paging test adds changes between searches. Waiting replaces the refusal, as required.
  Three cases were lost: a hostile path in a result row, the absence of **Continue** on a last page, and a retired path that is published again. All pass, and `TestSearchPageListsLivePathsAsText` restores them.
- **The loss of the warnings did weaken a promise.** The manual of 29ef398 says that every page warns of a mirror that is not verified, and the sentence had been narrowed. The warnings and the sentence are restored.
- **The two rewritten tests of the files at risk are as strict or stricter.** They expect every file in place of the first 500.
- `TestDataSetsAndReportsHaveTheirDocumentedLimits` has each limit of a description, a README, a search and a report's days, at its value and past it. The tags, a ZIP's bytes, the hook's queue and a statement's data sets have new cases in their packages.

## Verdict on the requirements

| Requirement | Verdict |
|---|---|
| Small, off the read path, in packages of its own | In its own packages. Counting is on the read path |
| A directory with a description is a data set, and its page has the fields, JSON-LD, a citation and downloads | Met |
| Pages, search and sitemap on mirrors and the stable address | Met after the fixes |
| Search covers fields, patterns and hashes, and concurrent searches wait | Met after the fixes. Patterns match only paths, and tags are not searched |
| A malformed description gets a message, never breaks a page, and stays text | Met after the fixes |
| Tags, `revert` and publishers' names | Not tested here, beyond `publish --tag`, `tag` and `?tag=` |
| One ZIP of an epoch, with checksums, a length and ZIP64, paced | Met. ZIP64 and pacing rest on the author's tests |
| A failure never leaves a ZIP that looks complete | Met, except for a connection that breaks exactly after a nested ZIP, which shows only in the length |
| A bounded, persistent log, shown by `events`, the dashboard and the hook | Met |
| The availability plot, and further pages of files at risk | Met |
| `report` as text, JSON and CSV, by data set, day and operator | Met after the fixes |
| Counts survive a restart, hold no address, and are labelled; silent servers are named | Met, except for a restart on a full disk |
| Tested in a browser, on a phone's screen, and with independent programs | Met by the author's tests. The JSON-LD was not checked again |
| A page or search under 300 ms with 2 million files | 1 to 168 ms, but **missed** by a mirror's first search |
| Counting under 2% of a read's CPU | The author measured 0.8 to 1.7%. Not repeated |
| A new owner needs only the manual | Yes, for the four items tested |
