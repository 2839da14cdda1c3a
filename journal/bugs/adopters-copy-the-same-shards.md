# Adopters spent their space on the same shards, and other files got no real copy

Found by the third review's tester, a model: `third-review/adopters-copy-the-same-shards`. It is a regression of [the rule of 4 own copies](adopted-links-lose-saved-files.md).
Four operators adopted 40 MB with a quota of 26 MB each. 44 of 400 files had no real copy, and an upstream deletion lost them. 420af68 lost none.

**Cause.** Every server replaced its links in shard order, and made a third copy as readily as a first, also in its headroom.

**Fix.** While no adopter has copied a shard, the best-ranked adopter that can does so before any other copy (`Plan.FirstCopies`). The others postpone a copy that would
take that shard's space (`Plan.Uncopied`). A copy on a server without links does not count here, so the first copies exist before a founder is lost.
The headroom is only for shards that no adopter has copied. At format 1 links are not reported, so each server only orders its copies by its rank.

**Rejected.** Ordering alone: an adopter that takes over from one that declines would have spent its space already. Declining a postponed copy: the server would
drop out of the ranking for that shard. Turning a copy back into a link: a new way to delete data.

**Tests.** `TestFirstCopyFallsToOneAdopter` fails if every adopter is first, and `TestFirstCopiesPrecedeOthersAndKeepTheirSpace` fails without the reservation.
`TestFirstCopiesFollowTheRankAtFormat1` checks the plan only: no processes were run at format 1.

**Script.** It passes with 0 files lost, in one run each: 175, 102 and 123 files had 1, 2 and 3 real copies. `--case=founder`: 170, 104 and 126. The control: 3 of all 400.
`admitted/adopted-links-lose-saved-files` and `storage-review/adopters-fill-quota-and-stop-saves` pass.

**Cost.** A shard whose one own copy is on an adopter gets no second one from the headroom. An adopter with little space postpones further copies while a better-ranked one
stalls. Further copies still go in shard order, so they are uneven. After an adopter is lost, only the headroom of the others may be left for its shards.
