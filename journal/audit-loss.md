# Audit losses that nobody else can cause

## Problem

The design makes `not claimed` for a sample that a recent inventory covers an audit loss, and gossips the response. That
rule lets another party cause a loss. A server finds bit rot in its own scrub and retracts the file, which is meant to
be free. An attacker reads the ID from the new attestation, challenges it under the previous one, which is seconds old,
and gossips the answer. The server is unverified until it has scrubbed its whole disk. A restart with an empty disk and
a second process with the same key give the same opening, and a verifier that is one epoch behind can mistake a purge for it.

The cause is that only the challenger knows whether it chose the sample before or after the retraction. A cheat that
retracts on being sampled can backdate the retraction, so the two cases have identical signed records.

## Options

| Option | Outcome |
|---|---|
| As designed, accepting losses only from current auditors | A tenth of auditors can still do it, and verifying a loss needs the manifest and a clock |
| Samples from a verifiable random function, so that a challenger cannot choose | Sound, but every node must replay the draw against the manifest of that epoch. Readers could not challenge a chosen chunk |
| `not claimed` is never a loss | A cheat retracts each sampled file at no cost |
| **Two answers** | Chosen |

*Retracted* is the server's own admission: it claimed the file when the challenge arrived and could not prove it. Only
that is gossiped, and it verifies offline. *Not claimed* for a covered sample is a loss only for the auditor that drew
it, which knows that the draw was random. It lists the samples in its verdict. The other auditors ask them if they are
still covered, and require 300 samples if they were withdrawn, so a cheat gains nothing by choosing this answer or none.

Three further evasions, found by reading the rules as a cheat would:

- Pay the 300 samples on an empty or a small claim, then claim the rest again. The debt stays while the claim is empty,
  and for 70 minutes newly claimed shards get 300 samples.
- List the dropped files as missing during the audit, then unlist them. Every unlisted file is sampled before it counts.
- Go offline until the auditors have rotated. Listing the open samples of the 10% of servers that are offline would add
  about 280 bytes to a 600-byte attestation, so the verdict keeps only the outcome, and a new auditor that sees it
  requires 300 samples.

The incarnation in attestations is drawn inside the service, not passed in. The node restarts its services in one
process after a corrupt ledger, and a second service with the old incarnation could have signed a sequence twice.

## Two incarnations

I first detected two live incarnations only from interleaved attestations. That passed my one run and then failed the
test network's `equivocate-inventory-incarnations` test in 4 of 5: gossip relays only the higher sequence, so most nodes
never saw the other. Each response names its incarnation, so an auditor now fails a server when the same incarnation
answers for two successive attestations of another. A restart explains only one.

## Public reads

The first version read one 16 KiB group by hash. The test network's `wrong-bytes-selective` cheat answers exactly those
honestly, and stayed verified with 7 of 7 passes while the other 20 cheats of that run were caught. It also showed that
nothing audited the plain routes, whose users verify nothing. Reads now vary in path, length and route. Variety alone
would not do, since four auditors must fail at the same time, so each repeats its failed read until it succeeds.

## Measured

`go test -tags study -v ./internal/testnet/auditstudy -run 'AuditCheat|Accident'`, default policy, data on tmpfs, on a
32-core machine shared with other work. One run of each.

Cheats: 21 kinds at once among 60 servers of 30 operators, beside 6 servers that lie as auditors. All 21 were excluded
(8) or unverified (13) on every honest node, 19 within 23 s and the two that drop their smallest files within 145 s.
`wrong-bytes-selective` took 7 s. None was verified again in the next 4 minutes, and none of the 33 honest servers was
ever seen unverified.

Accidents: 13 kinds at once among 40 servers, for 3 minutes. None was excluded.

| Accident | Audit losses | Verified again |
|---|---|---|
| Corrupt objects; deleted objects | 1 each | Within the 3 minutes |
| Corrupt trees or manifest; empty or restored disk; clock 5 hours ahead or behind | 0 | Within the 3 minutes, or at the restore |
| Pause; slow disk; slow link | 0 | 3 s after it ended |
| Unmounted disk; every write failing | 0 | 13 s after it ended |
