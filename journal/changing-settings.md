# Settings that change, and who gets a vote

## The policy

**Problem.** The policy was part of the genesis. An archive that wanted 9 copies had to start again.

**Which parameters.** The first plan was to certify a whole new policy with only the shard bits fixed. But servers learn of an epoch at
different times, and readers judge staleness before they have a membership. A server with a shorter attestation interval could exceed the
request limits of one that still has the old value, and a different auditor count gives two rosters. A purge also relies on a constant
receipt lifetime. So the membership holds a separate structure with the ten parameters for which mixed values are harmless. The others
cannot change by construction. The receipt count decides whether a change set is valid, so it is read from the parent epoch's membership.

**How services get it.** Either every service reads a shared pointer and rebuilds its timers and worker pools, or the node restarts its services,
as it already does for a changed storage section. The restart adds no mechanism and cannot miss a service. It costs each server its
connections and its memory cache once. Servers restart in index order over at most 20 attestation intervals. Only this option was built.

## Votes of unreachable servers

Peer links carry requests in both directions, so a server behind a firewall caught up and claimed a vote 23 ms after it started
(`TestOwnerChangesTheSettings`, before the fix). Two such voters cannot reach each other.

| Condition for a claim | Verdict |
|---|---|
| The server is verified | Challenges can arrive over links that it dialed, and an empty server has no public read to fail |
| It has accepted an inbound link | A reachable server that dialed all its peers first may never get one |
| A peer dials back on request | Chosen. One extra handshake, with a throwaway key so that it replaces no link |

This prevents an accident, not an attack: a voter can always go offline later. Governance can then end its voting and keep its storage.

## Network prefixes

`init` and `join` took the first address of the machine's own name. On Debian that is 127.0.1.1. Cloud images, containers and split DNS give
a private one, and the order of a dual-stack answer varies. Now only public addresses of a name count, lowest first, and otherwise the
command asks for `--prefix`. Guessing from the interfaces would be wrong behind NAT. `operator prefix` corrects what was already recorded.
