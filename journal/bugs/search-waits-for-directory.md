# A search idled for 3 s while most seeds were silent

Found by a model that repeated `TestReadsInALargeMesh` under load. "Find the only server that answers" once exceeded its 10 s.

**Cause.** Since 420af68, a client compares the directories of three seeds, and waits 3 s for the others after the first answer. Its first search asked nobody meanwhile.
The slowest of 72 reads took 9.4 s, and of 96 at 420af68 6.5 s. In the worst order of the servers, the search alone takes 8.9 s.

**A mistake.** The test's limit was first raised to 20 s, although the system had become slower. The test is now as it was.

**Fix.** If the directory takes over 500 ms, the search begins with the servers that the client knows: those of its holder map, and its seeds. It gives up only after it has also asked those of the directory,
so no seed decides the result. The directory's first 32 servers need no reservation, however many were asked early.

**Rejected.** Fetching the directory once listed mirrors are silent. In 6 of 12 traced reads they were all known to be down, so the search began at once and nothing would have overlapped.

**Tests**, seen failing without the fix: `TestSearchAsksKnownServersWhileItWaitsForTheCompleteList`, `TestEarlyStartOfASearchHidesNoRankedServer`.
`TestSearchReachesTheLastOfFortySilentServersWithinTenSeconds` bounds the worst order in virtual time, without the 500 ms.

**Runs.** On four shared cores, the subtest passed 30 of 30 times with the race detector, and the slowest of 768 traced reads took 8.5 s, of which its lookup took 4 s.

**Cost.** While the directory is late, a search may ask known servers that a better-ranked holder would have spared. A holder that only the directory names is still asked after 3 s.

**Left.** The worst order leaves about 0.6 s of the test's limit. The subtest later failed once under the race detector, at a load average of 50 to 90 on 32 cores.
It then passed 38 of 38 runs, with the same range of times as ef5c8d4. The cause of that failure was not traced.
