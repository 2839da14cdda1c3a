# Python: xarray mixed two epochs of a `reference://` URL

**Found by** the third publish tester, a model, with the same result as for [a plain URL](xarray-mixes-two-epochs.md).

**Cause.** A Kerchunk URL names the archive only in its options or its references.

**Fix.** The wrapper now searches the options too, and gives every `reference` URL a token, also one of another store.

**Test.** `test_references_open_each_epoch_as_a_distinct_dataset`, seen to fail.
