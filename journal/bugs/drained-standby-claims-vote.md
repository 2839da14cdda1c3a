# A drained server claimed a vote

Found by the third operations tester, a model: `operations3/drained-standby-claims-vote`. Among 3 operators, one drained its second server and rotated its voter's key.
The drained server claimed the vacant vote, and switching it off ended the quorum.

**Cause.** A claim ignored the drain.

**Fix.** A draining server claims no vacant vote, since that claim can add a voter that the quorum then needs.
It still [takes over](drained-standby-takes-over-vote.md) from an unverified voter.

**Test**, seen to fail without the fix: `TestDrainingStandbyClaimsNoVacantVote`.

**Script.** It passes.

**Cost.** The next candidate still waits its 75 s. Among 3f+1 voters, format 3's certified rule can still transfer a removed server's vote to a drained one.
By the code, switching that off uses up one tolerated fault until a takeover.
