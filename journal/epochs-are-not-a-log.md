# Why an epoch is not an entry in a total-order log

## The problem

150 operators must agree on one manifest root at a time. The usual tool is a replicated log with a
leader (PBFT, HotStuff, CometBFT), in which every change is ordered and every replica replays it.

Almost nothing here needs an order. Two adds of different paths commute. Audits, attestations and
evidence take effect on receipt, and must keep doing so with no quorum. A server that has been off for
a month needs the newest root and the pages that differ, not a month of log. A log would put all of
that behind a quorum, and make its length part of every server's disk and start-up time.

So an epoch is a snapshot: a header with a quorum of signatures. Its change set is an unordered set,
kept for 32 epochs only as a shortcut. A newcomer verifies the certificates that changed the voter
set, and then syncs by Merkle diff.

## What signing once does on a split vote

The tempting rule is "each operator signs one root per epoch". It cannot fork. It also cannot finish:
if a proposer dies or lies after 2 of 4 voters have signed header A, and the other 2 sign B, no header
ever reaches 3, and nobody may sign again.

Each option below was run in the simulator as an overlay on `internal/epoch/round.go`, for the same 2,000 seeds:

| Rule | Result |
|---|---|
| Prepare one header per epoch and process | 639 schedules never certify again (first: seed 11, stuck at epoch 0) |
| Sign again after a timeout, with no lock | 3 schedules fork (first: seed 12) |
| Two steps with a lock (chosen) | No violation |

The fork is rare because an honest proposer still offers its own lock, so it takes a proposer that
missed the prepare certificate. That is the kind of bug that a test on real processes does not meet.

The third way out, skipping the number after a split, was not built. A withheld certificate for the
skipped epoch would be a valid save certificate for files that no later manifest has.

## What remains of a log

One decision per epoch does need Byzantine agreement, and the two-step rule with locks is that of PBFT
and Tendermint. What is dropped is everything around it: no standing leader, no replay, no pipelining,
and no state that crosses an epoch except the certified header. That last point is what makes takeover
simple: a standby needs no lock from the voter that it replaces.

The price is one epoch at a time. Throughput comes from large change sets, up to 4 MiB.
