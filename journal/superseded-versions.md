# Superseded versions, and purges

## Problem

`publish --replace` retired the old entry. The URL that the manual told people to cite answered 410, and mirrors deleted the bytes
30 days later, though nobody had retired them. Existing tests asserted that 410. A purge said "now" but waited for the upload's pin,
up to 17 hours, and its list in the membership had room for 65,536 objects in an archive's life.

## Encoding

| Option | Result |
|---|---|
| Treat the reason "replaced by a newer version" as the mark of a supersession | No new encoding, and old versions return by themselves. But a later retirement of that version has no epoch of its own, so a scan for changes misses it, and so do caches and imports. Upgraded auditors would also sample old servers for files that those call retired |
| A new page version | Rewrites every page and root |
| **An extension after the impossible retired epoch 1** | Every old page keeps its bytes. A superseded entry costs 4 bytes plus its epoch, less than the 28 of the old reason. Programs of the first release cannot parse a page that has one |

The object index keeps its meaning, "must be stored", so holdings, audits and repair did not change. Its records and alias keys gained
an optional suffix after a NUL, which no path contains, so no ledger is rebuilt.

## Versions that format 1 replaced

They can be told apart exactly, without the reason: only a replacement ends one version and adds the next in the same epoch.

Reviving all of them at the upgrade was rejected for two reasons. Versions whose bytes are gone would count as lost files for good.
And an owner may have replaced a file in order to withdraw it, relying on the 410. So upgraded holders keep those bytes without limit, and
`restore-versions` certifies each version that a holder signs for. My first rule asked for the usual 4 receipts. That would abandon a
version with 3 copies, since retired bytes are not served and nobody could make a fourth. One receipt is enough, and repair does the rest.
A mesh test restores from a single copy.

A restored version has two readable ranges. An index that forgot the first would give another added epoch after a rebuild than
after commits, and auditors would then disagree about what an inventory covers. A model test compares the three ways of building the index.

## Prompt purges

Deleting a pinned object breaks the receipt's promise: a publisher could certify it with receipts whose signers no longer have it.

| Option | Cost |
|---|---|
| A new receipt field with the signer's epoch | A second receipt format, and a second format of pin files |
| Forbid purged bytes for good | Purging a directory would forbid its licence text in the whole archive |
| **Infer the signer's epoch from the last valid epoch** | None: a holder never signs more than 2 `ValidEpochCount` ahead. That policy value must never change |

Holders, not voters, refuse purged bytes, so that they are not written to disk again. The client believes a refusal only with a proof from the manifest.

## Private keys

Refusing only members' keys misses a rotated admin key and an SSH key. Refusing every PEM private key also refuses source trees with test keys.
The first rule (3bf5abf) therefore only warned of a key that other users may read. But a real key has that mode after a checkout, and on exFAT or SMB,
and the warning came when the key was already on its way. Every key is now refused, and a source tree needs `--allow-private-keys`.
