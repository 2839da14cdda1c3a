# Six adopted links counted as six holders

Found by the tester of admitted limits, a model: `admitted/adopted-links-lose-saved-files`. Six operators adopted an rsync tree, the
founder's disk failed, and 150 s later there was no real copy while the dashboard said "Every file is safe". One deletion upstream lost all 20 files.

**Cause.** Repair and health ignored the `Linked` flag. `needsOwnCopy` asked for one real copy, and counted a dead server for 30 minutes.

**Fix.** One definition, `countCopies` in `repair/links.go`: below `max(1, threshold)` own copies, the holders without one count as one
together. The emergency planner, the health report and the dashboard's file pages use it. An adopter that is chosen as a repairer replaces its links, and one that is full or
stalls is passed over like any repairer. At format 1 nobody reports links, so the 4 best-ranked servers replace theirs unconditionally.

**Rejected.** Not counting links at all: every adopter would cause a fifth real copy, and `status` would stay below its target for good.
Requiring `min(4, operators)` own copies: adoption would save nothing among 4 operators, although 3 own copies and a link are what a save has there.

**Tests**, each seen to fail at 420af68: `TestAdoptersKeepFourOwnCopies`, `TestFullAdoptersAreReplacedByServersWithSpace`, `TestLastAdopterCopiesItsLinksAtOnce`,
`TestBestRankedServersKeepOwnCopiesAtFormat1`, `TestAFileThatOnlyAdoptersHoldIsAtRisk` (before the pages were changed), and on processes `TestAdoptedFilesSurviveALostDiskAndAnUpstreamDeletion`.
Three tests asserted that one real copy suffices, and were changed: `TestAnAdopterReplacesTheLastOwnCopyWhenThatIsLost` (replaced by the first and third above),
`TestAdoptersMakeTheCopiesThatADrainNeeds` (2 adopters copy before the drain) and the precondition of `TestADrainDoesNotRelyOnAdoptedLinks`.

**Script.** It passes: 4 real copies 150 s after the loss, and 0 of 20 files unreadable. The control passes.

**Cost.** Adopters store real copies of a shard while fewer than 4 others do, and keep them. At format 1 that is about 4/7 of an adopter's share, and
`status` still cannot see links there.
