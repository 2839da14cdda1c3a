# A merge published retired files after an announcement, beside an unreadable ledger, and across two branches

**Found by** a model that read the code, for the first three rows. The model that wrote their test found the others.

| The retirement was | Cause | Fix |
|---|---|---|
| Only a mark of a merge that a second recovery lost | The announcement silenced the server without copying that mark | It copies each lost mark in a form that counts only as a retirement |
| In a ledger that cannot be read | Unknown was reported as none | The report lists such ledgers, and a merge refuses unless it has their last header |
| On another branch with the same epoch numbers | Epochs were compared by number | They are compared by header hash. A server that has not followed the recovery counts as silent |
| A purge of content that was retired before the histories parted | Only retirements were reported and marked | Purges are too |
| Of content that the archive still has, or that its history keeps at another path | An announcement had no mark for either, and a readable version voided every mark | Both get one, and only a later save voids it |

**Options for the lost marks.** A hash does not show its kind. Copying all of them would record lost headers as merged, and release ledgers whose files the archive lacks.
Announcing no such history lets merges refuse each other for good. Hashing each mark again fails at a third recovery, so its first bytes are replaced instead.

**Tests.** `TestMergeRevivesNoRetirementOfAnotherServer` has one case for each row. `TestMergesOfSeveralServersAgreeWithTheModel` runs the servers' own reports, plans and releases on four servers,
with up to three recoveries, forks, lost merges and damaged ledgers. It published retired content in 14 of 200 seeds before the fix, and in none of 600 after it. It also requires that all merges finish and lose nothing.
On real processes, a merge refused beside a damaged ledger, four earlier scripts of merges passed, and two recorded runs of three recoveries with faults lost and revived nothing.

**Cost.** An unreadable abandoned ledger, or an active server that is behind the recovery, blocks other merges until it is repaired or `--ignore-later-histories` is passed.
A refusal may take an epoch within one generation too. No certified rule has changed, since voters only store marks.
