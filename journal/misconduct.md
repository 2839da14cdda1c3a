# Cheats that prove their files

## Problem

Nine kinds of cheat stayed verified in `test/mesh`: false accusations, collusion, forged, replayed and cross-archive
evidence, invalid challenges, withheld gossip, flooding, and a receipt for a file that is never claimed. They harmed
nobody, but invariant I2 says that every cheat loses its credit. Nothing that they do is transferable evidence, and any
rule that punishes without evidence is a tool for framing. The control plane also has no CPU to spare.

## Where the judgment is made

| Option | Outcome |
|---|---|
| Each node distrusts the peers that offended it | Not built. Nodes and clients would disagree about holders, and so about repair |
| A pure function of all attestations, in the snapshot | Not built. It works only for false verdicts, adds work for every server on every node, and one server's state would feed into the next |
| **A failing verdict from the server's own auditors** | Chosen. It needs 4 of 7, as a false `open_challenge` already does, so colluders gain no new power |

The cost, by count and not by profile: one exchange with a one-entry reply per target in 105 s (2 in 30 s beside the 15
routine ones, with no signature to check), one map lookup per gossip or challenge request, one change set decoded per
epoch, and at most one receipt signature per target and round. There is no new timer or attestation.

## False verdicts

The obvious rule, "it contradicts the majority for most of its targets", frames honest servers. A cheat that ignores one
auditor and answers the other six makes that auditor contradict the majority. With a tenth of operators Byzantine, 4 of a
server's 7 targets are cheats for 0.3% of servers, and more often for a server with few targets. A broken outbound route
does the same with no cheat at all. No threshold removes this.

So the released server applies the rule to itself, four rounds before its auditors would, and omits the excess. It then
cannot be in breach for long, however many cheats there are. `TestCheatsThatFailOnlyOneAuditorCannotFrameIt` has 5 cheats
among 7 targets. An omitted verdict counts as no pass, so the cheats gain no vote. The price is that a liar can omit too.

A pass for a server that the majority fails is not counted. A cheat can cause that as well, and omitting such passes would
keep a recovering server from ever getting its first one.

## Offenses

An offense must be impossible for the released server, whatever its disk, clock or version.

| Candidate | Decision |
|---|---|
| A report that does not verify | Counted. A server verifies a report each time it serves it, so bit rot gives an error instead |
| The same invalid report again | Not counted. After an upgrade that changes a rule, every honest peer offers the same report at each exchange |
| An attestation that does not verify | Not counted. A newer release may add an outcome, as this change does, and a signer with two payloads of one 63-bit tag could make an honest relay's delta decode wrongly |
| A challenge for an unknown file | Counted only if it names the current incarnation. An auditor may be sampling the attestation from before a restore |
| Exceeding the transport's budget | Not counted. The budget is the operator's, so a sibling could frame a server, and readers and publishers drive some methods. Each key has its own count of the three methods that only its timers drive |

## Receipts

Requiring a *claim* would fail honest servers: a substitute holder never claims the shard, and a new disk claims it only
when it is complete. Requiring a *proof* does not, since a server proves any file on its disk.

The first version trusted the receipts in a certified change set. Reading `countReceipts` showed that voters verify only
those that the quorum needs, so a proposer could have added a forged one for any server. Auditors now verify the signature.

In a large mesh under steady publishing, non-voters import epochs and never see the change sets, so most auditors missed the
receipt. Their operator's voter now draws for them: see [conduct under churn](conduct-under-churn.md).

## What the tests found

| Failure | Cause | Fix |
|---|---|---|
| With up to 54 processes and other builds on 4 cores, 17 of 18 servers got `withholding` verdicts, most of them honest | I counted a timeout like a wrong answer, reasoning that a server that had just answered a challenge was not slow. The relay check is up to three calls, and a push waits behind gossip's one verification lock | A timeout counts only after 8 in a row, and is not retried early |
| `receipt-without-claiming` was never failed | The fixture discarded the upload at once and so failed the publisher's spot check. No change set had ever named it, and the earlier test passed without a false receipt | It now deletes the upload just after the spot check |
| `claim-all-shards` stayed verified in the same starved run | Repairs had given it all 40 files, so its claim was true | The test publishes further files after the cheat starts |
| An honest restart gave `duplicate_key` in at least 16 of 60 virtual-time runs | Two attestations in transit at the crash made three reversals of incarnation | Two incarnations that do not overlap in time add two reversals at most |

Every mesh test without a cheat now fails if any log has a `misconduct`, `withholding` or `false_verdicts` verdict.

## Loss counts after a restart

A restarted node forgets them. I did not persist them, because a dropper cannot use that: auditors that remember keep
reporting the loss until their own delay ends, and the restarted node counts their verdicts
(`TestRestartsOfMinorityDoNotShortenLossDelay`). The delay resets only when most auditors restart, which the dropper cannot cause.

## Runs

One run each, on 4 cores shared with other work. No honest server was excluded, and no mesh without a cheat logged a
`misconduct`, `withholding` or `false_verdicts` verdict.

| `go test ./test/mesh` | Result |
|---|---|
| The cheat, Sybil, promise and accident tests, under `-accelerate 10` | Pass. All nine kinds are unverified for two pass lifetimes, and verified after a restart as honest |
| `-accelerate 1 -run TestAccusations/collusion` | Pass. Three colluders among 18 servers lost their credit after about 2.5 minutes |
| `-accelerate 1 -run LongPause` | Pass. Both servers were verified again after the full 10 minutes |
