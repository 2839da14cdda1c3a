# Former voters with old disks

## Problem

After `init`, four admissions and a publish, a founder whose data directory was emptied was back at its one-voter genesis. It certified a
second epoch 1, answered 404 for every file, and reported files as saved. Restart asks the voters that the disk names, and the disk named only
the founder. The transport refused every other server as a non-member, so it never learned better. Every test network and every simulated
schedule had all operators in its genesis, which hid this.

The fault is wider than the founder: any quorum of a past voter set can do it, and two of seven operators are within the fault bound.

## Options

| Option | Result |
|---|---|
| A marker in the data directory | An early backup has the marker too |
| **The newest epoch and peers beside the key** | Chosen. It needs no clock and no network. It fails only if that file is restored with the data |
| Write that file in every epoch | Two more syncs an epoch on every server. Only a change of the membership, and a sole voter's epochs, need it at once |
| Write it before the ledger commits | It closes a window of milliseconds, but a crash between the two writes would stop a sole voter for good |
| A public route that accepts a proof | Peers keep only peer addresses on disk, released servers would never call it, and a proof must name an address to dial |
| **Call back over the link that an unknown key opened** | Chosen. It needs no new message, so released servers supply the proof without knowing it |
| Follow the longer chain, or the one with more voters | Whoever has the founder's old server key can sign either, since a chain proves voter sets and not admissions |
| **Yield only to a certificate of the ledger's own current voters** | Chosen. It trusts nobody new |
| Roll the ledger back to the common epoch | The index is updated from the entries changed since the local epoch, and stored certificates would be the fork's. Discarding reuses the path for a corrupt ledger |

A machine that is restored whole and hears from nobody cannot be told from one that restarted. No rule removes that case without stopping every
one-server archive at each restart. It gets a 2 s wait, peers that dial it, and recovery afterwards. The wait also delays each start of a
sole server by 2 s, and the start of a whole mesh by 1 s more than before.

## Wrong guesses

- I first discarded the ledger of every voter that found its own signature on a later epoch. That is every restored backup, even among 150 voters, where one
  cannot fork. It now needs voters that tolerate no fault or have been replaced.
- The periodic comparison asked the first usable peer. Two forked servers had backed off from all others, whose epochs they could not verify, and compared only
  with each other for the 23 s that the test had left. It now asks a uniformly random peer, and each peer whose epoch was refused.
- 98 of the first 3,000 growth schedules forked. The simulator had copied a key without its anchor and let that copy certify epoch 1, which the
  product refuses to a founder without an anchor.

## Results

| Check | Before | After |
|---|---|---|
| Emptied founder, cut off, with or without its anchor (`test/mesh`) | 404 | 503 and no vote; it refills after the heal |
| Founder's whole machine restored, connected | 404 | 503, then the file |
| The same while cut off, until it has forked | No recovery in 40 s | Recovers, and votes again |
| A fork made with the released program; only the founder is upgraded | | 503, then the real file after 3 s |
| Growth schedules | Without the anchor rule, a violation of `agreement` within the first 100 seeds | None in 3,000 |

While a server is on a fork, it fails honest auditors for challenging files that it does not know. Those verdicts are a minority.
