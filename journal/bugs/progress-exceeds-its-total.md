# The progress of `get -r` exceeded its total

**Found by** a model, which downloaded 250,000 small files from 600 servers: `Downloading 168244/54937 files`.

**Cause.** Once the queue had been full, only a second read of the listing added to the total. That read begins at the first file, so it stays behind a download that is as fast as its listing.

**Fix.** Whichever read reaches a file first counts it. `TestTotalIncludesEveryVisitedFileWhileTheSecondListingIsSlow`.

**Cost.** One lock for each listed file. The total of such a download still grows until its listing ends.
