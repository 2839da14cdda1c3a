# A false zip header hid the key of the next member

**Found by** the third publish reviewer, a model, in 5 of 1,546 random layouts: 20 bytes of a zip header directly before a real one. A fixer, a model, built such a file, and `publish` saved it.

**Cause.** The false member's data started inside the real header, whose bytes were a valid deflate stream. The search repeated consumed bytes only after a decoder's error.

**Fix.** A zip member ends without an error only if its header or data descriptor has its CRC-32, and that is not 0. `publish` now refuses that file.

**Rejected.** Searching every member's bytes again: they would count twice toward the limit of 256 MiB.

**Tests.** `TestFalseZipHeaderWithAValidStreamHidesNoKey`, seen to fail, and `TestZipMemberEndsCleanlyOnlyWithItsChecksum`. The random layouts were not run again.

**Cost.** A CRC-32 of the expanded bytes, not measured.
