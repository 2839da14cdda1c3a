# One broken response failed a URL of unknown length

**Found by** a model tester. The command ended at once with "unexpected EOF".

**Cause.** The download that measures the length was outside the retries.

**Fix.** It is retried like any other.

**Test.** `TestURLThatAPlainRequestDownloadsIsImported`.

**Cost.** None.
