# One lookup server stalled or failed a read with two overloaded URLs

**Found by** a review of the tests, and reproduced by a tester, both models: `admitted/lookup-server-fails-read`.

**Symptom.** A server replaced the mirror list with two URLs of its own that answered 503. `get` waited 2 minutes, and 4 of 20 reads then failed.

**Cause.** Two busy URLs counted as an overload, which stops the search. The one further lookup came at the end of `BusyTimeout`, and went to a random server, which could be the same one.

**Fix.** A job that finds two busy URLs asks for an overload check, once: after 3 s, after 30 s if its read has begun, and before any failure.
The client answers with the union of two seeds' lists. [false-holder-map-fails-reads](false-holder-map-fails-reads.md) says why only seeds count as distinct.

**Rejected.**
- Excluding the source of the first list: that source may be an alias of the seed that is asked next.
- A search in every overload: each refused reader would fetch the directory and ask up to 32 more servers.
- A check at the first refusal: it would add two lookups to every brief overload.
- A check after 3 s for reads that have begun: `TestOverloadFailsANewReadSoonAndCausesNoSearch` rightly forbids it.

**Tests.** `TestAliasesOfOneMirrorFailNoRead` failed before the fix, for 503 and 429. `TestOverloadIsCheckedOnceBeforeALongWait` covers the timing.

**Script.** 0 of 20 reads fail, in 3.1 to 3.3 s each. The control passes, in under 0.1 s each.

**Cost.** A read in a real overload sends two lookups in place of one, and `get` sends them after 3 s, not 2 minutes.

**Limit.** Two busy URLs still prevent the search. That matters only for a file that the truthful list lacks too.
