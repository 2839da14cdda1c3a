# `drain` called the last copy safe

Found by the operator tester, a model: `operator/drain-last-copy`. Three servers drained together, or in turn, and each was told that it was safe to switch off.

**Cause.** The command judged the local snapshot milliseconds after it set a local flag. Peers that had just begun to drain, or had stopped, still counted.

**Fix.** `repairer.CheckDrain` counts a holder only by an attestation that is dated more than `AttestationMinInterval` (10 s) after the command began, and
that differs from the one known then. The other holders still raise the required count. Of any servers that drain together, the last to begin therefore sees all
the others draining, if clocks agree within 10 s. A restart, and each new `drain` command, start that period again.

**Rejected.** A direct call to each holder needs no clock, but released servers lack the method, so a drain would never end during an upgrade.
Waiting for a later epoch needs a quorum and up to 90 s.

**Also found.** The command decoded each answer into the same value, so a field that the answer omits, such as `catching_up`, stayed set and the command never ended.
It showed when the new counters hung two tests. The operations tester found it too (`operations/drain-never-ends-after-catch-up`); that script
needs a drain of one of 3 voters to succeed, so its set-up has become impossible.

**Tests.** `TestSimultaneousDrainsAreNotAllSafe` (processes; at 420af68 4 of 4 were safe), `TestDrainReliesOnlyOnLaterAttestations` and
`TestDrainCountsOnlyCurrentStatements`. The last two use new functions, so they could not be run at 420af68.

**Script.** It passes, with 0 of 3 safe. Its 3 voters would also fail the [quorum rule](drain-ignores-quorum.md), so the unit tests are the proof of this one. The control passes.

**Cost.** A drain takes 10 to 40 s at the least.
