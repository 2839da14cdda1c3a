# Membership changes

## Problem

Admin and operator keys stay offline, so a change may take days to collect its signatures. It must still apply at most once,
and no single party may gain control of the quorum through it.

## Replay protection

| Option | Why not |
|---|---|
| A short last valid epoch | A busy archive certifies several epochs a second, so the change expires on its way to the second signer |
| One global revision | Two admissions that are being signed in parallel would invalidate each other |
| **A revision for each subject, and names and keys that are never reused** | Chosen. An admission or a new publisher needs no revision at all, since its replay finds the name taken |

A vote claim is signed by a server, at any time. If it advanced the operator's revision, a takeover would invalidate the
operator's offline changes. It names the epoch that the server holds instead, which must not precede the last voter change.

## Who may take over a vote

The design has a standby take over "when the voter is unverified for a while". Verified is a local view, and a rule that
depends on one would make voters disagree on a block's validity. So any server on the operator's signed list may claim the vote at
any time, and only the honest server's own driver waits. The operator chose the list, so this gives nobody else any power.

## Removal needs operators too

The design names the signers of an admission, and only says that removal is "by decision". If the admins could remove
operators alone, they could shrink the voter set to operators of their choice, one epoch at a time. Removal therefore needs what
admission needs, or the operator itself.

## No recovery key

A key that could replace a lost quorum could also fork the archive, and every reader would have to trust its holder. A lost
quorum is handled by a new archive that adopts the old objects in place.

## Signature library

`curve25519-voi` verifies 101 signatures in half the time of `ed25519consensus` by the baseline table, and batch verification is
46% of server CPU during saves at 150 voters. It has had no release for years, so it was declined.

## What one operator or an outsider could do

| Problem | Rule now |
|---|---|
| An operator advanced its own revision while its removal was being signed, so the removal never applied | `remove-operator` accepts any revision up to the current one. It is final, so a replay does nothing |
| An operator replaced its servers until all 32,768 indexes were used, after which nobody could be admitted | Beyond 4 × its quota + 16 keys, adding a server needs the admins |
| A 3.4 MB change with 136 valid signatures of an outsider took 13 s to refuse (one run, on a loaded machine) | Size times signature count is at most 8 MiB, checked before any signature |

A key rotation by governance still needs the current revision, since an older one could be replayed. If whoever holds a
stolen operator key keeps advancing the revision, governance removes the operator and admits it under a new name.
