# Promises whose wording changed

The consensus fixer, a model that wrote none of these changes, compared the documents with those of 420af68. It judged from the documents, the journal and parts of the code, and changed no behavior.
The IDs are those of a list of promises that is not in this repository. "Ordered" means that the specification of the change asked for it.

| Promise | Today | Weaker than promised? | Verdict |
|---|---|---|---|
| C10: restored voters do not fork if they reach a current server within 2 s | They wait 2 to 30 s | No, stronger | Kept |
| C2: saving works with a quorum online | After a stop of all servers it resumes up to 30 s later. An emptied sole voter waits for every server, and two histories stop saving | Yes | It contradicts G2 and G3 there, since saving earlier loses confirmed files. The slower start was ordered. Kept |
| C13: receipts of min(4, floor(2m/3)+1) operators | Fewer, but at least two, while non-voting operators are offline | Yes | It contradicts C2: with 2 voters online and a non-voter offline, C2 requires the save and C13 forbids it. C2 was ordered. Kept |
| C50: a copy is retracted only when 7 better-ranked operators hold it | A full server displaces one at 4, for a file below 4 holders | Yes, on full servers | It contradicts B8, which is the promise P4. Ordered. Kept |
| O12: adoption makes no second copy | Links are copied until 4 real copies exist, not 1 | Yes, in disk space, within the quota | It contradicts G3: one upstream deletion lost every file. Ordered. Kept |
| O14: links are replaced when no server has a real copy | Not if that would make the adopter full. Other servers then copy the shard | Only if no server has the space | It contradicts C2: [full adopters stopped saving](bugs/adopters-fill-quota-and-stop-saves.md). Not ordered. Kept |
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

**Fixed for `/v1` answers and dashboard pages** while there is disk space: they are [sent from temporary files](bugs/steady-readers-refuse-large-answer.md).

**Open:** a server without spare space still refuses them, and response memory is bounded at 96 MiB where 32 MiB was promised. Halving both budgets would double those refusals.

## Governance

With three operators of which one has no server, the admins and one operator can replace the other's key. The promise also required the third.
Voters could refuse that, but they cannot tell an operator that withholds its signature from one that has left with `server remove`, as the manual of 420af68 told it to.
After that documented step, the promised rule [blocks governance for good](bugs/departed-operators-block-governance.md), including the runbook's remedy for a stolen key (O9). That bug is the worse one.

## The fifth copy

A model that wrote none of [this change](repair-under-churn.md) reviewed it. The verdicts are model-labelled.

| Promise | Today | Weaker than promised? | Verdict |
|---|---|---|---|
| C43: at 4 holders or fewer, repair starts at once and stops at 5 | At exactly 4 it waits up to 6 minutes while a further holder has a transient outage | Yes. A file whose absent holders are gone for good has one copy less for those minutes | Kept. The order was to find out which repairs are needed, so that churn moves no data, and did not name C43. The gain is measured only in simulation |
| B8: below 4 audited holders, repair starts within 2 minutes | The same, but a server waits 60 s after a pause of over 90 s | Only if every repairer was paused that long. The start then follows the resumption by 61 s, as it follows a restart, and can follow the loss by over 2 minutes | Kept. After a pause of 75 s, which has no wait, one of two runs made a needless copy |

Runs of 13 server processes with the default policy and one file, on a loaded machine. Three of 7 holders fail first, and then a fourth is killed. The first run precedes the fixes below.

| Fault | First new copy, in two runs |
|---|---|
| The three are killed | 2 and 5 s after the fourth |
| The three are paused, and run for 0.3 s every 95 s | 6 and 5 s after the fourth |
| All servers are then paused for 75 s | 2 and 2 s after the resumption |
| All servers are then paused for 100 s | 61 and 61 s after the resumption, 161 s after the fourth |
| No fourth is killed; one run, with the fixes | 363 s after the count fell to 4 |

In the first run of the first row, the file stayed at 4 holders for the remaining 217 s. The second repairer had probably seen the new copy before the loss, and so waited.

**Fixed:** the 6 minutes applied to each outage, so overlapping outages extended the wait, also those of servers that only claim the shard. They now also apply to the shard.
**Fixed:** a retracted surplus copy was not claimed again during the wait, although it needs no transfer.

The removed assertion of `TestOverloadStartsOnlyTheRepairsThatArePromised` required exactly the removed behavior. Its replacement checks both sides of the 6 minutes to 2 s, and is as strict.
The older planner tests fail servers without a cause. With the cause `offline`, eight of them fail, each by expecting a copy that now waits. So they no longer cover offline holders at the threshold.
`transient_test.go` does, and gained cases for changing causes, flapping holders, an unaudited fourth holder and both fixes.

The threshold of the wait after a pause was then raised from 90 s to 2 minutes, so the run with a pause of 100 s no longer has it. A pause that still causes the wait is by itself longer than the deadline.
A test on virtual time failed before; the run on real processes was not repeated. Pauses of 90 to 120 s can again start needless copies.
