# Aggregate signatures for quorums

A model did this work and its testing.

**Problem.** Each voter received two quorums of separate signatures in each epoch, and each server one in each second. Bytes and checks therefore grew with the square of the voters,
and one proposer or collector sent all of them. [The design](../docs/design/epochs.md#aggregate-signatures) has the rules that replace this.

## Primitives

One core of a loaded Intel Xeon, one run each.

| Operation | Time |
|---|---|
| Ed25519 in a batch: 7, 27, 101 and 334 signatures | 0.4, 1.2, 4.4 and 13.9 ms |
| BLS with CIRCL 1.7.0, keys in G1: sign; verify one | 3.0; 5.3 ms |
| BLS with gnark-crypto 0.22.0: hash to G2; multiply in G2; two pairings | 0.51; 0.29; 1.5 ms |
| The same: decode a key, compressed; uncompressed | 26; 0.4 µs |
| As built: sign; verify among 64, 150, 500 and 4,096 voters | 1.3; 2.6, 2.9, 2.7 and 7.3 ms |
| As built: combine 334 shares, of which 0, 1, 4 and 16 are invalid | 4, 37, 113 and 129 ms; 0, 1, 4 and 153 signatures stay separate |

## Options

Figures for 500 voters. Those of the options that were not built are calculated from the table above.

| Option | One save | Each server, each second | Verdict |
|---|---|---|---|
| Separate signatures, verified in a batch, as before | 29.9 MB, from one uplink | 23 kB, 14 ms | The median meets 3 s. A proposer with 50 Mbit/s needs 2.3 s for each quorum |
| A relay for each 22 voters | The same bytes, 1.3 MB from each sender, and two more hops | The same | Removes the uplink's limit, and no check. Readers gain nothing. Not built |
| Half-aggregation of Ed25519 | 55% of the bytes | 11 kB, 14 ms | Still quadratic, and no kept library has it. Not built |
| One commit certificate as the next prepare certificate | Half | The same | Changes the rules of locks, and helps only epochs that follow each other. Not built |
| Interactive Schnorr multi-signatures | Linear | Under 1 ms | A further round trip, and a new attempt for each signer that fails in between. Not built |
| BLS in place of Ed25519 | Linear | 0.6 kB, 3 ms | A share names no incarnation, so double votes need another evidence format, and invalid shares could stop a quorum. Not built |
| **BLS beside Ed25519** | 1.7 MB | 0.6 kB, 3 ms | Evidence, safety rules and formats 1 to 3 stay. An invalid share costs 87 bytes |

- **The library.** CIRCL verifies more slowly than 101 separate signatures, so gnark-crypto it is. It promises no constant time, so each signature splits the private scalar into two random parts, for 0.3 ms.
  The JavaScript verifier checks the vectors with another implementation.
- **Uncompressed keys.** A new reader would spend 8.7 ms on decompressing 334 keys, three times the verification.
- **Keys in the voter set's hash.** A registration is then an ordinary transition, so chains, anchors and archive files needed no new rule. Keys outside the membership would cost each new reader 500 proofs of possession.
- **Not for instant certificates.** Audits cause about 8 a second in an idle mesh, and few servers verify each. By calculation their shares would cost every voter 1% of a core.
- **From 100 voters.** I first chose 64, from the verification alone and without the subgroup checks. A verifier breaks even near 95 voters, and a voter, which also signs, near 140.

## Virtual time

`VOTERS=500 SEED=1 go test ./internal/consensus/voter -run CostOfAQuorum -v -timeout 0` runs the voter, the certifier, ledgers and real signatures. It has the reference network's round trips and uplinks, and a tenth of the voters paused.
Its time counts no CPU, disk, slow start or handshake. 30 saves, 5 s apart, and then 30 slots with a reader on every voter. Separate signatures are those of format 3. CPU times are from a loaded machine. Seed 1:

| Voters | Median votes of a save, kB: separate; aggregated | CPU of a voter for a save, ms | Save p50, ms | Save p90, ms | Freshness certificate, bytes | One slot, kB | CPU of a voter for a slot, ms |
|---|---|---|---|---|---|---|---|
| 10 | 30; 29 | 4.0; 12.4 | 492; 492 | 682; 681 | 720; 553 | 6; 7 | 0.9; 5.2 |
| 40 | 266; 128 | 4.8; 10.2 | 305; 287 | 571; 565 | 2,091; 556 | 80; 31 | 1.9; 3.9 |
| 150 | 2,916; 496 | 16.7; 13.4 | 527; 386 | 895; 703 | 7,199; 570 | 983; 119 | 7.2; 5.3 |
| 500 | 29,927; 1,706 | 63.0; 18.3 | 718; 495 | 2,679; 658 | 23,437; 615 | 13,232; 444 | 21.7; 6.6 |

Seeds 2 and 3 with 500 aggregating voters gave a p50 of 492 and 494 ms, and at most 945 ms. The worst save with separate signatures sent 244 MB, against 2.3. No read was marked.
The limit is the round trips: half of one to the proposer, two to a quorum, and half of one back, 480 ms at 160 ms each. Of a voter's 3.4 kB, 1.5 are the proposal.

By calculation, delivering each slot's certificate to 2,000 servers takes 1.2 MB and 5.4 s of CPU, instead of 47 MB and 28 s. A new reader's answer is 23 kB shorter, which is a round trip of slow start.

**Wrong guess:** that separate signatures would miss 3 s. Seven proposers in ten have a quick link, so they set only the tail and the CPU time.

## Real processes

| Voters | Network | Result, one run each, on a loaded machine unless it says otherwise |
|---|---|---|
| 100 | `benchmarks/many-voters.sh`: namespaces, a tenth offline, two saves a second | From submission to epoch: mean 0.68 s, 30 of 32 within 1 s. No failure, mark or wrong answer |
| 150 | The same | Mean 0.61 s, 30 of 34 within 1 s. No failure, mark or wrong answer |
| 250 | Loopback, a tenth paused | A whole `Publish`: p50 420 ms and at most 494, in 15 saves. The start took 5.5 minutes at a low priority, and an idle voter then used about 1 ms a second |
| 500 | Namespaces, on 32 idle cores | **No save succeeded**, in two runs of 40. All cores were busy throughout 190 s. A run of the commit before did not finish either |

The runs with 500 voters have no profile. By reading, Restart repeated its query to every awaited voter each second, which is 500,000 messages a second on one machine for as long as they delay the answers.
It now repeats at most 16 that are in transit: 21 a second instead of 59 or more, among 60 voters in virtual time. If the links lose every query without failing, 500 voters then need up to 21 s instead of 1.
**500 real voters were not run again,** so the 3 s are shown in virtual time only.

## Costs

- A transition has 132 bytes for each voter instead of 92, since it lists every key. It takes 3 ms to verify at any size.
- Sixteen liars among 500 leave half of the signatures separate, and cost each collector 130 ms. An invalid share is no evidence, and no collector remembers it.
- Two conflicting certificates still name their signers, so servers halt as before. Their aggregates give no double vote of a single voter. The product never took one from certificates.

## The next tenfold

| Limit | At 5,000 voters, by calculation |
|---|---|
| Links. Restart asks every voter, and each is a proposer and a collector in turn | 5,000 links for each voter, and 12 million handshakes after a restart of all. This is what one machine hits first |
| One proposer sends to all | 13 MB, or 2.1 s at 50 Mbit/s. Shares can be summed along a tree, but the Ed25519 signatures beside them cannot |
| The proposer verifies those | 150 ms for each quorum, and a collector of statements 300 ms |
| Waits are not aggregated, since their values differ | 240 kB and 150 ms for each command; 24 kB and 14 ms at 500 |
| Transitions | 660 kB each. They would have to list only what changed |
| The membership | It admits 4,096 operators |
