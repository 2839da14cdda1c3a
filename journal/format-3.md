# Format 3

Six bugs had no fix in a voter's refusal to sign, because the released rules *reject* what should happen, or lack the state to decide it:

| Bug | What the rules lacked |
|---|---|
| [stolen-key-blocks-rotation](bugs/stolen-key-blocks-rotation.md) | A revision that the operator's key cannot advance |
| [replaced-operator-key-accepted-again](bugs/replaced-operator-key-accepted-again.md) | A record of former keys |
| [lesser-evidence-avoids-vote-bar](bugs/lesser-evidence-avoids-vote-bar.md) | An effect for a double vote of an excluded server |
| [rotate-key-loses-quorum](bugs/rotate-key-loses-quorum.md) | A vote that moves without a second epoch |
| [no-vote-operator-blocks-publishing](bugs/no-vote-operator-blocks-publishing.md) | A quorum of receipts without the non-voting operators |
| [departed-operators-block-governance](bugs/departed-operators-block-governance.md) | Governance without operators that have no server |

A seventh, [removed-key-bars-vote](bugs/removed-key-bars-vote.md), became a rule of format 3 after its refusal proved too costly.

New archives have format 3, and `admin upgrade` moves an older one. The encodings of formats 1 and 2 are unchanged: their golden files are.

The upgrade itself needed care. With a governance revision of 0, every change that governance had ever signed would have been valid again, so the upgrade sets
it to the current revision (`TestLaterAdminSignatureOrUpgradeInvalidatesAnEarlierDecision`).

A released server takes a membership with an unknown field for corruption. A server therefore rewrites `volume.json` as `mirrormesh-data/2` once
its ledger has format 3, and the released server refuses that directory before it opens the ledger.
We checked that with the released programs: four servers were upgraded in turn and saved files meanwhile. After a forced upgrade, the one left on the release
stopped at the epoch before it, and caught up with the new program. The release exited on an upgraded directory and left its ledger as it was.

**Cost.** Released programs cannot use an archive of format 3. An archive keeps those six bugs until its admins upgrade it, except that a rotation which
would end the quorum is refused in every format.
