# An import saved a URL as empty, and ignored a URL as an exclusion

**Found by** a model tester, with a mock server. One that answered `Range: bytes=0-0` with status 200 and no body had its 3 MiB saved as an empty file. `--exclude` with a URL of the list protected nothing. Both exited 0.

**Cause.** No later request checks a size of 0. A pattern matches names, which have no scheme or host.

**Fix.** An empty answer to the probe is repeated without a range. A URL as a pattern exits 2.

**Tests.** `TestEmptyAnswerToARangeIsNotTakenForTheFile` and `TestURLAsAnExcludeIsRefused`.

**Cost.** One more request for each probe of an empty file.
