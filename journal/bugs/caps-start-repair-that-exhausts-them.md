# Monthly caps started repairs that exhausted them

**Found by** the storage tester, a model: `storage-review3/caps-start-repair-that-exhausts-them`, without any fault or reader.
At caps of 13%, repair made 107 copies, and 6 of 8 servers refused their first reader of the month.

**Cause.** A regression of 988da4d, in which each holder budgeted a quarter of a shard. Each sent byte uncovered four, which started further repairs.

**Fix.** dfe4783 undoes that rule, which reopens [its bug](capped-holder-overcounted.md).

**Test.** It added none for this case.
