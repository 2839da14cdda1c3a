# Large descriptions exhausted the memory of a search or of page views

**Found by** a model tester: `serving/description-exhausts-memory`. 48 valid files of 1 MiB killed the stable address at each start, under a cap of 2 GiB.

**Cause.** Parsing takes 100 to 330 times the size of a file. It ran in all 64 reading goroutines of the index and in all 32 slots of the pages, which had been sized for waiting. The limit on items applied only after they were decoded.

**Fix.** The index parses at most 1 MiB at once, and one page at a time is parsed and rendered. Items are counted before they are decoded. The same slot exposed a README of one line of `- - - …`, which took 4.5 s: the markers of a line now count towards its cost. Refusing a file by its number of separators was rejected, because it would make valid files malformed.

**Test.** `TestLargeDescriptionsAreParsedOneAtATime`, `TestTooManyItemsAreRefusedBeforeTheyAreDecoded` and `TestDeeplyNestedListOnOneLineIsShownAsText` fail without the fix. The script passes, with a peak of 291 MiB on the stable address.

**Cost.** Data set pages use one core. A `datacite.json` is scanned twice. More than 20,000 `identifiers` in a `CITATION.cff` make it malformed.
