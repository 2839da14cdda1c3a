# A restored adopter sent a private file

Found by the fourth operations tester, a model. The owner of an adopted tree replaced a file with a link to a private file of the same size, and `tar -h` followed it. The restored server sent those bytes to any verifying client.

**Cause.** A server sent its real objects unverified to such clients, and the restored object was a real one.

**Fix.** A server that adopts, or whose data directory once did, verifies each group of a real object before it sends it, and reports the first damaged one.
A check at the next walk would leave the time until then, and sizes and times do not tell such a file from the server's own.

**Test**, seen to fail without the fix: `TestAdopterSendsOnlyIntactGroupsOfItsOwnCopy`. The script passes with and without `--control`.

**Cost.** Such a server hashes its real objects above 128 KiB at each read, and does not use `sendfile` for them. Its adopted files are sent as before.

**Open.** A file of up to 128 KiB is verified before any public read. Once it is quarantined, members may ask for its unverified bytes in order to [merge damaged copies](small-file-merge-gives-up.md), until a repair replaces it.
Such a file has no stored tree, so nothing tells a private file from a damaged copy. If adopters refused that request, a file whose last damaged copies are on two adopters would be lost, which is worse.
`TestKnownIssueMemberReadsASmallRestoredLink` shows it.
