# `scrub` did not report lost files

Found by the third operations tester, a model: `operations3/scrub-omits-lost-files`. After 5 objects had moved to `lost+found`, the command printed only "0 damaged".

**Cause.** The scan for absent objects retracted them, and the status counted only the files that failed their hash.

**Fix.** The status counts the absent live objects of claimed and assigned shards. Claimed ones alone would miss a loss so large that its shards were retracted.

**Test**, seen to fail without the fix: `TestScrubCountsMissingObjects`.

The first fix counted a truncated file as both damaged and missing, which the script's control showed: `TestScrubCountsATruncatedObjectOnce`.

**Cost.** A server that is still filling also reports the files that it has yet to fetch.
