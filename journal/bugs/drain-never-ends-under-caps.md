# A drain never ended under monthly caps

**Found by** the storage tester, a model: `storage-review3/drain-never-ends-under-caps`, without any fault or reader.
At caps of 20%, a drain put all 200 files at risk, and did not end.

**Cause.** A regression of 988da4d, in which each holder budgeted a quarter of a shard. Each sent byte uncovered four, which started further repairs.

**Fix.** dfe4783 undoes that rule, which reopens [its bug](capped-holder-overcounted.md).

**Test.** It added none for this case.
