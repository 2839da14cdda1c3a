# Search missed decomposed accents and a final sigma

Found by the dashboard tester, a model, in a browser on 24 servers. It has no script.

**Cause.** It compared the results of `strings.ToLower`.

**Fix.** Paths, filters and words go through one function: simple case mappings, full case folding, then NFD. Folding alone would no longer
match `İ` with `i`. With NFC last, `cafe` would no longer find a decomposed `café`.

**Test.** `TestSearchIgnoresCaseAndNormalization` failed before the fix.
Another model saw it fail with `strings.ToLower` everywhere, and again with that only in the filters.

**Cost.** Paths that are not ASCII take longer to scan, which was not measured. A word without its last accent also matches.
