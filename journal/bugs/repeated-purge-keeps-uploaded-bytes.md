# `admin purge` said "Already purged" while every server kept the bytes

**Found by** a model tester: `holders/repeated-purge-keeps-uploaded-bytes`. An interrupted `publish --allow-purged` had uploaded them again.

**Cause.** The command submitted nothing if the manifest showed every version as purged. No manifest shows an upload, and only a purge after it voids its pin.

**Fix.** From format 2, a purge also lists the newest version of each content that is already purged, after the others and as far as they fit. The existing rule accepts that, voids the pins and clears the stages.
A drafted purge counts as certified only if its versions were purged after the draft.

**Test.** `TestRepeatedPurgeIsDraftedAndAnEarlierOneIsNotItsEffect` fails without either part. The script passes.

**Cost.** A repeated purge needs the admins' signatures and an epoch.

**Still open.** Bytes that no version ever had cannot be purged: `TestKnownIssueContentThatWasOnlyStagedCannotBePurged`. A purge by ID could name them, but voters void receipts only for objects
that the manifest has held. A holder that deleted them early would let a publisher certify a file without bytes, so the fix needs a new certified rule.
The smallest one: a purge by IDs voids the earlier receipts of any object that no readable version has, and removes it from every stage. Holders then void the same pins. It needs a new format.
