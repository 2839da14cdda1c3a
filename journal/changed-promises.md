# Promises whose wording changed

The consensus fixer, a model that wrote none of these changes, compared the documents with those of 420af68. It judged from the documents, the journal and parts of the code, and changed no behavior.
The IDs are those of the round's list of promises. "Ordered" means that one of the round's issues asked for the change.

| Promise | Today | Weaker than promised? | Verdict |
|---|---|---|---|
| C10: restored voters do not fork if they reach a current server within 2 s | They wait 2 to 30 s | No, stronger | Kept |
| C2: saving works with a quorum online | After a stop of all servers it resumes up to 30 s later. An emptied sole voter waits for every server, and two histories stop saving | Yes | It contradicts G2 and G3 there, since saving earlier loses confirmed files. The slower start was ordered. Kept |
| C13: receipts of min(4, floor(2m/3)+1) operators | Fewer, but at least two, while non-voting operators are offline | Yes | It contradicts C2: with 2 voters online and a non-voter offline, C2 requires the save and C13 forbids it. C2 was ordered. Kept |
| C50: a copy is retracted only when 7 better-ranked operators hold it | A full server displaces one at 4, for a file below 4 holders | Yes, on full servers | It contradicts B8, which is in the brief. Ordered. Kept |
| O12: adoption makes no second copy | Links are copied until 4 real copies exist, not 1 | Yes, in disk space, within the quota | It contradicts G3: one upstream deletion lost every file. Ordered. Kept |
| O14: links are replaced when no server has a real copy | Not if that would make the adopter full. Other servers then copy the shard | Only if no server has the space | It contradicts C2: [full adopters stopped saving](adopters-fill-quota-and-stop-saves.md). Not ordered. Kept |
| C59: slow readers refuse nobody; 32 MiB of response buffers | 96 MiB: 64 MiB, and 32 MiB on their way to temporary files. 503 once those are at their bound too | Yes | [Narrowed](#slow-readers) |
| S5: governance needs two other operators | Operators without an active server do not raise that number | Yes, where fewer than two others have a server | [Kept](#governance), although not ordered |
| C39: a wrong clock breaks nothing; the median over prefixes | The median of three or more voters, and otherwise over prefixes | No. The manual's new limits held at 420af68 too | Ordered, since non-voters could stop all epochs. Kept |
| K8, G4: `publish` copies the target of an inner link | It refuses a link to excluded content | Yes: such a command now fails | It contradicts K7 and G5, since the copy publishes what was excluded, for good. Not ordered. The changelog has the upgrade step. Kept |
| X2: repair starts in 2 minutes while one copy takes 2 minutes (README) or 1 (design) | Both say 1 | The README's text is. The design's is unchanged | The two contradicted each other. A loss takes up to a minute to show, which leaves one for the queue. Starting all copies at once would meet the text, and delay the most urgent ones. Kept |
| O21: the cap is the most that the public port sends | Headers, refusals and redirects do not count. Auditors never wait | Yes, but it covers more than at 420af68 | It contradicts "a cap never fails an audit", and a server at its cap must still refuse. Counting the headers of admitted responses is possible, and was not attempted |

## Slow readers

420af68 refused nobody only because its listings had no bound: 800 readers took 750 MiB. A bound was ordered, but the promise is still broken.
Readers above 21 kB/s keep their memory, so the 49th client of a large listing got 503.

**Fixed for listings.** Without memory, a listing is read and sent in batches of 8 KiB, and an S3 page has at most 48 keys. Such a listing is always rendered twice, and its speed was not measured.
`TestListingsAreCompleteWhileOthersHoldAllResponseMemory` failed without the fix. `TestStalledReadersOfBufferedResponsesYieldToOthers` expected 503 for listings, and now expects a complete one without a charge.

**Fixed for `/v1` answers and dashboard pages** while there is disk space: they are [sent from temporary files](steady-readers-refuse-large-answer.md).

**Open:** a server without spare space still refuses them, and response memory is bounded at 96 MiB where 32 MiB was promised. Halving both budgets would double those refusals.

## Governance

With three operators of which one has no server, the admins and one operator can replace the other's key. The promise also required the third.
Voters could refuse that, but they cannot tell an operator that withholds its signature from one that has left with `server remove`, as the manual of 420af68 told it to.
After that documented step, the promised rule [blocks governance for good](departed-operators-block-governance.md), including the runbook's remedy for a stolen key (O9). That bug is the worse one.
