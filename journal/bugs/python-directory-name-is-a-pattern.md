# Python took a directory with brackets for a pattern

**Found by** the clients tester, a model, as a lead.

**Symptom.** For an absent key, `get_mapper("r[1]")["y"]` returned a dictionary with the bytes of `r1/y`. `cat` omitted such a name without an error.

**Cause.** [The earlier fix](python-cat-treats-names-as-patterns.md) covered only a path that exists whole.

**Fix.** A path is literal up to its last segment that looks like a pattern and exists. It costs one lookup for each such segment.

**Test.** `test_existing_directory_is_not_a_pattern` failed before the fix.
