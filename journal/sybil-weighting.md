# Weighting operators against Sybils

## Problem

Servers are cheap and capacity is a claim. An operator with 700 servers, an operator that claims an exabyte, and 100 operators on
one subnet must not attract the archive, count as several copies, or surround a node.

## Placement

Operators are ranked, then one server inside each. The weight is certified capacity, capped.

| Option | Why not, or result |
|---|---|
| Rank servers | 700 of 1,300 servers would take 54% of the slots |
| Equal weights | The smallest operator fills up first and sets the archive's size |
| Cap each operator at 4 times the median | The starting design. 100 admissions on one subnet would carry 400 of 550 weight units and hold a copy of nearly every shard. They would also move the median |
| Cap each prefix at 4 times the median prefix (chosen) | See below |

Shards held, relative to one of 150 ordinary operators (`go test ./internal/placement -run Share -v`):

| Newcomer | Share |
|---|---|
| 700 servers, ordinary capacity | 1.02 |
| Half the capacity; three times | 0.53; 3.14 |
| 700 servers, a million times the capacity | 4.20 |
| 100 such operators on one subnet, together | 3.75 |

The usual weighted rendezvous score is `-ln(u) / weight`. Go's logarithm can differ in the last bit between architectures, and every node must
compute the same ranking. The score here is `u / weight`, one multiplication. For the top 7 of 150 it is as proportional as the table shows.

The hash covers certified indexes, not keys. With keys, an applicant could generate keys until it ranks first for a chosen shard. Since no input is
chosen freely, a 64-bit mixer is enough: all 16,384 shards take 57 ms for 150 operators and 132 ms for 500, once per membership, on a loaded
32-vCPU EPYC (`go test ./internal/placement -bench .`).

## Gossip neighbors

| Option | Result |
|---|---|
| A uniform server | Sybils are 54% of the neighbors |
| A uniform operator, then a server | Safe, but uneven. Among 1,300 servers, a one-server operator answers 8.6 exchanges for each one that it starts. The 700 Sybils also pull every attestation from honest servers, whose upload then grows 4.7 times from 600 to 1,300 servers. Rejected on this arithmetic |
| By server count up to twice the median, one neighbor per prefix; larger operators take most neighbors from themselves (chosen) | The Sybil operator has 8 of 608 weight units, and its servers direct a sixth of their exchanges outward |

The price: Byzantine operators at the cap have twice the median's weight. With a third of the operators Byzantine, half the weight is theirs, and all 12
neighbors are theirs with probability about 1 in 4,000, until the next rotation. Servers that chose this one as a neighbor still reach it meanwhile.
