# Upload headers without a key exhausted memory

**Found by** the trust tester, a model: `trust/upload-headers-exhaust-memory`. 2,000 incomplete headers took 1.2 GB.

**Cause.** The path alone exempted a request from the 32 MiB bound on open requests.

**Fix.** An upload counts until its handler has authenticated it and given it one of the 32 slots.

**Test.** `TestUploadCountsAsAnOpenRequestUntilItIsAdmitted` failed before the fix. The mock handler of `TestStalledRequestBodiesYieldToANewRequestAndUploadsAreExempt` reports
its admission, as the real one does; its assertions are unchanged.

**Script.** It passes with 112 MiB, and so does its control.
