# A read just after another client's publish gave the replaced version

**Found by** the third clients tester, a model, as a lead: 1 of 9,404 reads and 1 of 4,931 lookups of a running Go client, unmarked, within 9 ms after `Publish` returned elsewhere.

**Cause,** by reading. The server that answered had a confirmation of the last 2 s, and had not received the new certificate yet.

**Decision.** This breaks no promise, and is unchanged. The release calls freshness best effort, and the threat model allows an older version for about 2 s after a change.
The bytes matched a certified version, and no saved file was reported absent. Excluding it would take a poll of the voters for every read.
The library's manual did not state the bound, and now does.
