# Keeping and merging the saves of an abandoned history

**Problem.** A server that left a history compared it with the archive, wrote `lost-changes.json`, and hard-linked the saved files under `files/`.
Until that report was complete, no pin expired. So a damaged ledger, or a file system without hard links, kept every later orphan for good
(two known issues), a purge needed its own pass over the links, and the operator had to publish each server's share by hand, with no rule for
deletions, retirements or paths that had changed since.

## Keeping the bytes

| Option | Result |
|---|---|
| Links and a report, as before | Needs a readable ledger and links |
| Ask the abandoned ledger before each deletion | Needs a readable ledger, and keeps a second database open |
| Move unknown objects into the abandoned directory | Other servers could then not read them, and each has only its share |
| Move the pin files into the abandoned ledger | Chosen. An object that the archive does not know is deleted only when its pin expires, so without a pin it stays. It needs no readable ledger and one rename for each pin |

One case escapes the pins: the base has content as retired, the lost history publishes it again, and its retention period has passed. Every holder would delete it on following
the recovery. So retention deletes nothing while an abandoned ledger exists. Purges still apply.

With two abandoned ledgers, the pins of a released one move to the other: a damaged ledger that is abandoned together with the live one has no pins of its own.

## Who plans

The command first opened the abandoned ledger itself and asked the archive for the versions of each path. That takes a query for each path, and the database's lock.
The server has both manifests, so it plans, and the command signs. Each operation names its prior version, so a plan that is out of date is rejected and made again.
The server is trusted to describe the lost history, as it was for the report. The operator sees `--dry-run`.

## The rules, and what the random test found

`TestMergeOfRandomHistoriesLosesNoVersion` merges 600 pairs of random histories under the voters' own rules. The first version of the planner failed 40 or more of them, and one table case:

- A superseded version with the content of the final one was copied under `recovered/` and never deleted there.
- A retirement that the merge itself had repeated was taken for a decision of the archive, so content that the lost history retired and published again was dropped.
- A lost addition that the archive had made too, and then retired, came back.

Counting the retired versions of one content on both sides fixed the last two. The design asked only for each path's final state. A superseded version was a confirmed save too, so it is
saved under `recovered/` and deleted in the next step, which leaves it readable by hash.

A tester, a model, then lost a confirmed save on real processes: the lost history saved and retired `x`, the publisher saved the same bytes again after the recovery, and the merge retired
them. The planner took every version with that content for the work of an earlier merge. Comparing epochs narrows that and does not end it, since the publisher may have been first. Never retiring an unshared version would
leave a withdrawn file live after an older holder's merge. So each merged addition now writes one row, and only a version with that row is retired. The random test had checked only the lost side.

## Missing files

Merging what can be found, and recording the history as merged, would release the only copy on a holder that is offline. Merging it without the record would let an older holder's merge
bring back a file that the newer history retired. So the command first reads one byte of each file, and changes nothing if one is missing. `--skip-missing` is the explicit decision.

Every header hash of the lost epochs is recorded, since any of them can be some holder's last. That is one row of about 45 bytes for each lost epoch. A key with prefixes cannot record one,
because that releases the files of every publisher.

A merge takes up to three steps and several epochs, so readers can see part of it.
