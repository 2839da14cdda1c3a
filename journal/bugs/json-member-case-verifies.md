# A file verified through members that other readers do not see

**Found by** the proofs tester, a model: `proofs/json-member-case-verifies`. A certificate with a false `path` and a true `PATH` verified.

**Cause.** `encoding/json` ignores letter case, and the last duplicate wins. `JSON.parse` accepts duplicates too.

**Fix.** `textfile.DecodeJSON` requires exact and unique names, for certificates, evidence, archive, anchor, change and policy files. It uses the module that
`encoding/json/v2` comes from, which Go 1.26 has only behind an experiment, with all other behavior of version 1. The JavaScript verifier rejects duplicates,
and unknown members of a file's entry.

**Tests.** Five shared vectors, `invalid-member-*.json`. Before the fix Go accepted four and JavaScript three. The script and its control pass.

**Cost.** A policy file whose names differ in case from the documented ones is refused.
