# The limits that 420af68 admitted

The journal and the documents of that release admitted 77 limits, weak tests and unconfirmed fixes. A reviewer, a model, judged each at 9886d40,
mostly from the journal and the documents. It ran tests only for J53 to J63 and J75. Fixers, also models, revised rows since.

| State | Rows | Meaning |
|---|---|---|
| Fixed | 15 | |
| No fix can exist | 18 | The row or its link has the argument. Those of J17, J20, J35 and J38 are the reviewer's |
| Does not reproduce | 8 | Under the stated conditions |
| Partly fixed | 23 | The remainder is not settled, unless the row says why it stays |
| Not settled | 13 | |

| ID | Limit | State | Evidence and remainder |
|---|---|---|---|
| J1 | Restored voters fork | No fix can exist | They wait up to 30 s, and keep and list the lost saves. A longer isolation still forks: [restored-founder-confirms-lost-save](bugs/restored-founder-confirms-lost-save.md) |
| J2 | A fork outlasts contact | No fix can exist | In general, for servers and for caches. A rule that would free some clients was not built: [restored-founder-confirms-lost-save](bugs/restored-founder-confirms-lost-save.md), [client-cache-keeps-fork](bugs/client-cache-keeps-fork.md) |
| J3 | Gaps in the anchor | Not settled | No fix can exist for a lost anchor: a voter that has lost every record of a change has the state of one that restarted before it, and a quorum of those must resume. The other two gaps had no attempt. Writing the anchor before the ledger would miss a voter that signed the change and never saw its certificate, so a fix would have to anchor each such vote, and withhold it after a failed write. See also [undelivered-anchor-epoch](bugs/undelivered-anchor-epoch.md) |
| J4 | A holder serves nobody | Partly fixed | Caps and blocks are attested, and a cap counts only for what it covers: [capped-holder-overcounted](bugs/capped-holder-overcounted.md). A silent refusal still counts, with no attempt: [refusing-holders-block-repair](bugs/refusing-holders-block-repair.md) |
| J5 | Replaced versions in format 1 | No fix can exist | Within format 1, whose released rules certify a replaced version as retired. `admin upgrade` ends it, and the bytes are kept until then: [restorable-duplicate-deleted](bugs/restorable-duplicate-deleted.md) |
| J6 | Adopted links count | Fixed | `status` cannot see links in format 1: [adopted-links-lose-saved-files](bugs/adopted-links-lose-saved-files.md) |
| J7 | Correlated loss | No fix can exist | Unless every server stores everything, losing a shard's holders loses it: [replica-count](replica-count.md). The added risk of regions had no attempt |
| J8 | A file where nobody looks | Partly fixed | A file over 32 ranks away still depends on the search limit: [stranded-file-read-fails](bugs/stranded-file-read-fails.md) |
| J9 | Small files damaged everywhere | Partly fixed | Two copies now repair one damaged range each, or 10 damaged pages. More scattered damage without a majority needs stored trees, which were not tried: [small-file-merge-gives-up](bugs/small-file-merge-gives-up.md) |
| J10 | Over f faults, or a lost quorum | No fix can exist | No protocol tolerates more than f. The move to a new archive left out files, and is now fixed and tested: [move-to-new-archive-omits-files](bugs/move-to-new-archive-omits-files.md) |
| J11 | "Unchanged" for a lost file | Fixed | [publish-unchanged-for-lost-file](bugs/publish-unchanged-for-lost-file.md) |
| J12 | False 404 for a new file | Partly fixed | Open for a voter that denies its commit. Leases still assume clock rates: [confirmation](confirmation.md) |
| J13 | A listing lacks a new file | Fixed | [confirmation](confirmation.md) |
| J14 | Stale version, or false 410 | Partly fixed | The 410 is fixed. No fix can exist for a liar that alone answers: [lying-server-confirms-old-version](bugs/lying-server-confirms-old-version.md) |
| J15 | Retired bytes are served | Partly fixed | A cut-off server marks its answer, and cannot refuse while reads need no quorum: [confirmation](confirmation.md) |
| J16 | One operator poses as three | Partly fixed | Operators are authenticated. A liar decides if nobody else answers in 3 s: [authenticated-polls](authenticated-polls.md) |
| J17 | Plain clients trust a mirror | No fix can exist | A client that checks no hash cannot tell wrong bytes. The 10 s of redirects after an exclusion had no attempt |
| J18 | Rotten copies count | No fix can exist | Intact and rotten bytes cannot be told apart until they are read. The scrub rate sets the delay, and `scrub` reads everything at once |
| J19 | Outsourcers count | Not settled | No fix can exist for a nearby outside copy, whose answers equal those of a slow disk. The other five kinds had no attempt. Two lost verdicts were fixed: [intermittent-failures](intermittent-failures.md) |
| J20 | Ranges by SHA-256 | No fix can exist | SHA-256 has no proof for a range, so a check needs the whole file |
| J21 | False receipts escape | Partly fixed | New auditors take over pending receipts, in simulation: [new-auditors-miss-false-receipt](bugs/new-auditors-miss-false-receipt.md). No fix can exist for the excused restart, which an honest server with a replaced disk shows too. Restarted auditors, and receipts that are never drawn, had no attempt. The last soak's case was [the checker's](bugs/checker-takes-timeout-for-detection.md) |
| J22 | A power loss clears droppers | Fixed | [power-loss-clears-dropper](bugs/power-loss-clears-dropper.md) |
| J23 | Byzantine auditor majority | No fix can exist | A timeout has no proof, so observers must count verdicts. Any 7 operators can include 4 Byzantine ones, and a group that cannot needs 2f+1 auditors for each server. The further 11 minutes are the price of inheritance (J41) |
| J24 | Holder counts lag | Not settled | No fix can exist for the minute: until a timeout, a failed mirror looks like a slow one. A status cache of 2 s took a sixth of the soak's CPU time, and became 15 s in b7e5ff7. A scan only after a server's failure was not tried |
| J25 | 176 absent files | Partly fixed | Released servers reject an attestation with a longer list: [lost-files-uncount-intact-files](bugs/lost-files-uncount-intact-files.md), [lagging-inventory-hides-repaired-copy](bugs/lagging-inventory-hides-repaired-copy.md) |
| J26 | False regions and rates | Not settled | No attempt |
| J27 | Third-party clients | Partly fixed | Python's caches were fixed: [python-cached-url-keeps-first-epoch](bugs/python-cached-url-keeps-first-epoch.md). The manual's commands prevent joined versions. No fix can exist in a server for a request that equals one of a correct run. Of the names, aria2's is fixed, GDAL's gives no wrong answer, and an attempt at wget's failed: [aria2-skips-control-character](bugs/aria2-skips-control-character.md) |
| J28 | A mix of versions | Partly fixed | Fixed for ListObjects: [s3-marker-mixes-epochs](bugs/s3-marker-mixes-epochs.md), and for [concurrent publishers](bugs/concurrent-publishers-mix-a-directory.md). No fix can exist in these formats for an update that exceeds one epoch's limit. Smaller updates still certify new files first, with no attempt |
| J29 | Refusals on idle links | Fixed | The original benchmark was not repeated: [idle-link-refuses-reads](bugs/idle-link-refuses-reads.md) |
| J30 | Repair stalls on full disks | Partly fixed | A holder of any rank displaces its copy. No fix can exist while the spare copies are pinned: [repair-stalls-on-full-disks](bugs/repair-stalls-on-full-disks.md#pins) |
| J31 | A second partition | Fixed | Except for the stall of J30: [second-partition-leaves-three-holders](bugs/second-partition-leaves-three-holders.md) |
| J32 | Surplus in format 1 | No fix can exist | Within format 1, whose attestations are the same for a copy and a link. An eviction could delete the last real copy. `admin upgrade` ends it |
| J33 | Cold clients time out | Not settled | It reproduces, with far more failures: [soak-after-fixes](soak-after-fixes.md) |
| J34 | A member stalls saves | Partly fixed | The pool flood is fixed. A withheld proposal and grants still delay saves: [invalid-receipts-fill-pools](bugs/invalid-receipts-fill-pools.md) |
| J35 | An emptied sole server waits | No fix can exist | No copy of the later history exists. A returning server can still undo the recovery: [returning-mirror-rolls-back-recovery](bugs/returning-mirror-rolls-back-recovery.md) |
| J36 | Unbounded growth | Not settled | Archive files still grow, with no attempt. In a short run memory grew in bounded caches, which cannot exclude a slow leak. The unexplained object did not recur: [admitted-limits-runs](admitted-limits-runs.md#memory-j36) |
| J37 | A lookup server fails a read | Fixed | [lookup-server-fails-read](bugs/lookup-server-fails-read.md) |
| J38 | An old archive file | No fix can exist | A client that knows only old keys cannot tell their thief from their owners |
| J39 | A publisher's authority | No fix can exist | A thief's change has the publisher's signature, and the certified formats give that key the whole namespace. Narrower keys would be a new feature and format |
| J40 | A thief blocks a rotation | Fixed | In format 3: [stolen-key-blocks-rotation](bugs/stolen-key-blocks-rotation.md) |
| J41 | Careful cheats | Not settled | Only J21, J22 and J42 had an attempt |
| J42 | Cheats return after a partition | Partly fixed | Fixed for one that goes on violating, in simulation: [cheats-return-after-partition](bugs/cheats-return-after-partition.md) |
| J43 | Keys and withdrawn content | Partly fixed | Whole files are searched, and some compressed ones: [key-guard-reads-whole-files](bugs/key-guard-reads-whole-files.md). Auditors can still read blocked files |
| J44 | Sybils and floods | No fix can exist | Two admitted operators send the same messages whether or not one party runs both, and a flood fills a link before the server sees it. The absent cap on the peer port had no attempt |
| J45 | P4 needs bandwidth | No fix can exist | No order of work copies more than the links carry. Starting every shard at once would only finish each later: [storage-leads](storage-leads.md). The bound was not measured |
| J46 | P1 needs bandwidth | No fix can exist | P1 held at 1 Mbit/s. The collapse at a tenth of that had no attempt: [exclusion-at-low-bandwidth](exclusion-at-low-bandwidth.md) |
| J47 | A cloned snapshot | No fix can exist | Narrowed. The rest needs a counter outside the snapshot: [cloned-snapshot](bugs/cloned-snapshot.md) |
| J48 | Load unverifies servers | Partly fixed | Fixed for slow disks. Not repeated with 600 servers: [slow-server-mostly-unverified](bugs/slow-server-mostly-unverified.md) |
| J49 | Reads fail at 600 servers | Not settled | Not repeated |
| J50 | An equivocator is not excluded | No fix can exist | An honest server whose key runs twice signs the same two inventories, and I1 forbids its exclusion. The variant that answers under its attested incarnation is still untested |
| J51 | Eviction differs from the design | Does not reproduce | [The design](../docs/design/repair.md) states the delays and the stop at 5 holders. A stalled repairer is joined by the next after 15 s, or after 60 s if it reports progress: `TestRepairerThatDoesNotStartIsReplaced`, `TestPromisedRepairThatIsNotDoneIsReplaced`. A false report has [its own entry](bugs/idle-repair-report-delays-repair.md) |
| J52 | No full soak has passed | Not settled | A later run failed too: [soak-after-fixes](soak-after-fixes.md). The cause of one earlier failure was fixed: [dashboard-answers-from-old-disk](bugs/dashboard-answers-from-old-disk.md) |
| J53 | Refusals in a burst | Partly fixed | Two of three gaps are closed. No burst was run: [eased-rules-review](eased-rules-review.md) |
| J54 | The rule for I2 | Partly fixed | The 5 further minutes end at a false receipt. The other gaps follow J21 and J41: [eased-rules-review](eased-rules-review.md) |
| J55 | P3's final read | Fixed | [eased-rules-review](eased-rules-review.md) |
| J56 | The soak's conditions | Not settled | Three conditions are justified. The 75 s cannot shrink while the soak [fails reads after them](soak-after-fixes.md): [eased-rules-review](eased-rules-review.md) |
| J57 | The upgrade test | Fixed | [upgrade-test](bugs/upgrade-test.md), [planned-stop-recorded-late](bugs/planned-stop-recorded-late.md) |
| J58 | The partition test | Fixed | It passed 48 of 48 runs under load: [repair-stalls-on-full-disks](bugs/repair-stalls-on-full-disks.md) |
| J59 | A broken lease is missed | Fixed | [eased-rules-review](eased-rules-review.md) |
| J60 | The checker's blind spots | Partly fixed | Two of five are narrowed: [eased-rules-review](eased-rules-review.md) |
| J61 | False violations | Partly fixed | A key in two processes counts as online if it answers, on synthetic records: `TestKeyThatAnswersAtAnotherURLIsNotOffline`. A repair between two attestations had no attempt. The [seventh review](test-review.md#seventh-review) found a further case by reading |
| J62 | CI cannot break a deadline | Partly fixed | Faults last 170 s. Overload and real disks are still absent: [eased-rules-review](eased-rules-review.md) |
| J63 | Relaxed tests | Fixed | One is restored, and three are justified: [eased-rules-review](eased-rules-review.md) |
| J64 | Never checked | Not settled | DuckDB 1.5.1's `httpfs` read a Parquet file over HTTP, and summed a million rows correctly over S3. The others have no run |
| J65 | Read collapse in a region | Not settled | Not repeated |
| J66 | Cold clients after a partition | Does not reproduce | On 32 servers without other load: after two partitions of 150 s with two small sides, 600 of 600 new clients read correctly, the slowest in 74 ms. The original run was saturated, as in J33 |
| J67 | False-receipt cheats return | Does not reproduce | One run of 38 minutes with 32 servers: [repeated-cheat-runs](repeated-cheat-runs.md) |
| J68 | Outsourcers stay verified | Does not reproduce | The same run, in the easy case: [repeated-cheat-runs](repeated-cheat-runs.md) |
| J69 | False capacity estimates | Partly fixed | As J29. The soak was not repeated: [idle-link-refuses-reads](bugs/idle-link-refuses-reads.md) |
| J70 | A stranded saved file | Partly fixed | As J8. Run A was not repeated: [stranded-file-read-fails](bugs/stranded-file-read-fails.md) |
| J71 | Power loss and disk errors | Fixed | Runs on ext4 and XFS found one loss, after a failed sync: [power-loss-runs](power-loss-runs.md), [receipt-sync-order](bugs/receipt-sync-order.md) |
| J72 | P4 without inodes | Fixed | Confirmed on 22 servers: 50 s with the fix, and no end in 230 s without it: [admitted-limits-runs](admitted-limits-runs.md#p4-without-inodes-j72) |
| J73 | 503 behind a retirement | Does not reproduce | On 32 servers: none of 320 plain reads just after 40 retirements got 503. Half went to servers that were paused during the retirement. 316 got 410, and 4 got 200 |
| J74 | A starved publisher | Does not reproduce | On one machine, which has no distant publisher: [invalid-receipts-fill-pools](bugs/invalid-receipts-fill-pools.md) |
| J75 | A read failed on 40 servers | Does not reproduce | 0 of 20 runs of that test with `-race` failed. It had failed only once, so that is weak evidence |
| J76 | Race detector crash | Does not reproduce | 0 of 40 runs of the package: [repeated-cheat-runs](repeated-cheat-runs.md) |
| J77 | Test network faults | Not settled | A trace shows that the files of a restart are synced: [admitted-limits-runs](admitted-limits-runs.md#the-test-networks-files-j77). Neither a power loss nor the set-up of 700 Sybils was repeated |
