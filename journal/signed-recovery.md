# Recovery is a signed act

## Problem

A restore used to be signalled by deleting the anchor. Servers then guessed which history was lost from clocks, four side files
and polls of the voters, in 12 files. Each patch moved the failure: ten expected-failure tests remained, and six of them lost a
confirmed save. The cause was common to all: a restored history and a lost one have certificates of the same voters, and nothing
signed said which of them counts. The design, the code and the tests were written by models.

## Options

| Option | Result |
|---|---|
| Order histories by time | The old mechanism. A clock that is an hour behind undoes a recovery |
| Order by a generation number alone | The model finds an earlier recovery that undoes a later one after 7,037 states, when the admins forget a record |
| A record that lists what it supersedes, signed by the admins and f + 1 voters | Passes the model. Rejected: f + 1 voters would certify an epoch without a quorum |
| The same with a full quorum, where an operator's key may replace its voter | Chosen |
| Voters follow an authorized record unattended | With two faults, a voter discards a later save (129,367 states). So voters halt |

## The model with a full quorum

The exhaustive model was run again with both of its f + 1 conditions replaced by a quorum. Of its 39 recovery scenarios, 38 gave the expected result,
the largest with 1,682,860 states. The mutant "voters follow records" was no longer caught with one fault (13,303 states): with 2 voters both now sign,
so both must be restored before the old generation can go on. With two faults it is caught again, and the real rule passes (364,382 states).
The model has no Byzantine servers, no rounds and no admin rotation.

## Decisions that the model did not cover

- **Ancestry after an import.** A server that skipped epochs cannot prove a client's header from a frontier alone. Skip pointers would need old headers, which are pruned.
  So an import fetches every header hash, 32 bytes each, and checks them against the root. That also replaced the time heuristic for fetching a skipped certificate.
  `transparency-dev/merkle` was chosen over `sumdb/tlog` because its compact range appends without reading stored nodes.
- **A missing proof is no conflict.** The first sketch halted on a later epoch that came without an inclusion proof, which any peer could cause. A conflict now needs an inclusion proof of *another* hash at the own index.
- **The authority is in the header.** A client has voter keys only. The header names a hash of the admins, the voters and their operators' keys, and the recovery carries the preimage.
  A base of an earlier format has no such hash, so the recovery carries its membership.
- **The first header has a zero signing set.** It is thereby a transition, and the code for chains in parts needed no change.
- **Base commits are always verified,** even by a server that has the base. It stores and forwards them, so unverified ones would have broken every newcomer.
- **Skipped epochs are listed in the membership,** since a header must stay comparable. A citation of a lost epoch would otherwise have answered with the base's files.
- **A server signs only after the admins.** Signing ends its voting, so a mistaken `recover` without keys would have cost a voter for good.
- **No freeze at the base.** A draft goes stale if the archive certifies another epoch. Freezing the drafter would lose that epoch; each signer's refusal and a new draft lose nothing.
- **`recover accept` also takes an archive file of the same generation.** A forked founder that did not halt the archive could otherwise return only by a needless recovery, or by deleting its lost saves.

## What failed on the way

- A recovery from format 2 raised the format without the admin revision, so the check of descent for earlier formats refused the recovery itself. A test of a restored backup found it.
- An operator's signature stops no voter. A model that tested the design ran `recover` with two operators' keys on a running archive: the other three voters confirmed
  14 saves around it, which then needed a merge. A server now polls again before it signs, and refuses such a signature for a voter that answers.
  That poll also fetches the base, which a voter behind its anchor lacked.

## Left open

Signatures cannot be added to a recovery that has started. A holder of a lost header with other admins or voters then needs an archive file.
