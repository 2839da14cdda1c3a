# A false gzip or zip header hid a compressed key

**Found by** the second publish reviewer, a model, from the code.

**Cause.** The search continued where a failed decoder had stopped. The lengths in a false header skip up to 128 KiB.

**Fix.** After a failure, the search returns to the byte after that header's first, or by at least 160 KiB. The repeated bytes count toward the limit of 256 MiB.

**Test,** seen to fail: `TestMalformedStreamHidesNoCompressedKey`.

**Cost.** Not timed.

## The limits of the search

`TestKnownIssueKeyBeyondTheSearchDepthIsMissed` stays.

**No fix can exist** that removes every limit. A gzip file can contain itself, so a search that ends has a depth and a size, and a key can be just past them or in an encoding that it lacks.
Refusing what was not searched in full would refuse every large compressed dataset. Higher limits and further decoders, such as bzip2, were not attempted.
