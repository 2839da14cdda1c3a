# Intact voters and witnesses

## The problem

A server that had lost its data directory could not tell what it had signed. Four guesses covered that: an `.emptied` marker, a wait for every
known server, a delay as long as the measured downtime, and the rule that a deleted anchor means "continue from this ledger". They left
a fork open (`TestKnownIssueIsolatedSnapshotForks`), and the delay stopped every archive's saves for up to 30 s after an outage: 15 s after an outage of 15 s, against 3 s without it.

## The design

The anchor names the last lock, and Restart needs more than f voters whose data directory has what their anchor names. A sole voter stores each lock with witnesses.
An exhaustive model of one round per epoch gave the rules. Four things changed on the way to code with rounds and real membership.

| The model | The code | Why |
|---|---|---|
| A server that is not intact writes no anchor | It writes one that is marked `incomplete` | It still needs the checkpoint and its peers' addresses. And a stale anchor whose lock the ledger had passed would look intact again, although the server had signed since |
| Becoming intact moves the anchor to the newest header | It also sets `lock_epoch` | A first version reset the lock to zero. A later restore to before that epoch would then have counted as intact. Found by reading, before any test |
| Witnesses are the three oldest other active servers | The voter appoints them among servers that run, by a certified change | See below |
| A witness answers any other lock with its own, which the voter adopts | The voter adopts a lock only if more witnesses store it | With three witnesses and two headers, adopting every answer alternates for ever |

### Who is a witness

| Option | Result |
|---|---|
| Derived from the membership | A server is admitted before its first start. Admitting one with a wrong key, or two in a row, stops all saving until a recovery. So does shrinking to one voter beside a dead old mirror. A witness that drains stays one |
| Each server claims the role, as it claims a vote | Solves admission. Replacing a silent one of three needs a second rule, and resigning a third |
| The voter appoints them (chosen) | One change and one function cover admission, drain and silence. A sole voter can certify anything already, so it gains no power. A snapshot from the second or so before the first appointment has no witness |

A change that invalidates the list empties it, because the oldest of the two that remain may be dead. The voter does not wait for a witness against which it holds evidence:
a single witness could otherwise block its own exclusion, and its word protects nothing.

A server without a vote runs Restart too while its anchor is incomplete. Otherwise it would never become intact, and could later be the only voter.

### The restore delay

It remains for a sole voter without a witness. The first version took the header's age less one epoch interval, so that no restart waited. A script that restores a founder's snapshot 25 s
later then got a 404 for a saved file and a confirmed save on the fork. The delay is now the header's whole age, or the time since a clean stop, up to 30 s, and the script passes.
After a crash, such a voter can wait up to 30 s where the deleted `last-use` file made it 2 s. It serves marked reads meanwhile.

## Checks

The simulator's lost-state schedules found no violation in 3,000 seeds. Removing the anchored lock, the intact voters, the witnesses or their majority gives a fork at seeds 132, 1, 2 and 8,030.
The last is rare, since it needs two headers with different witnesses and a lost certificate.

Each lock costs one more synced file. The author, and the tester of this design, are models.
