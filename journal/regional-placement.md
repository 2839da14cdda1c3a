# A fast copy in each region

**Problem.** On the reference network 57% of reads left the reader's region, and the 50 Mbit/s servers were saturated while
the 2,000 Mbit/s ones were three quarters idle. With 7 random holders, a fifth of them fast, a region with fraction r of the
servers has a fast copy with probability 1 - (1 - r/5)^7: 44% for eu, 38% for us, 25% for asia and 9% for oc.

**Decision.** The ranking starts with one fast server of each region (docs/design/placement.md). Format 4 adds [secondary copies](secondary-copies.md). The figures below are
from `go test ./internal/storage/placement -v -bench . -benchtime 1x`, over all 16,384 shards of one generated membership of equal
operators with 4 servers each. The effect on read latency is not measured here.

## Choosing the regional server

| Rule | Copies that move per shard, 37 and 150 operators | 24 running servers, 101 files |
|---|---|---|
| The minimum: regions that lack a fast holder | 2.76, 2.83 | 131 |
| The region's best-ranked operator, on its fast server (6b8cf72) | 3.12, 3.17 | 200 |
| The same, but an operator whose ranked server is already fast goes first | 2.76, 2.83 | 131 |

I guessed that the first rule's 13% was close enough. The running mesh showed 53%: in a small archive the best operator often
holds the shard on its slow server while a neighbor holds it on a fast one. The second rule only permutes the uniform
sample, so shares are unchanged. Ranking every shard at 150 operators takes about 190 ms with it, 100 ms with the first rule and
80 ms without regions, on a loaded machine. It is done lazily, once per change of weights.

In the running mesh, a reader compared bytes and asked for the file's audited holders after each read, through every server in turn.
No read failed, and no answer had fewer than 4 operators.

Rejected by calculation:

- **Dividing a uniform hash by the weight,** as the base ranking does. For one winner it is not proportional: weights of 2 to 1 win 3 to 1.
  Exponential samples are exact. `math.Log` is not the same on every platform, so a three-term series replaces it.
- **"Fast" relative to the region's best link.** One false claim would demote everyone else. All links from 1,000 Mbit/s are one class.
- **A tighter cap for regional copies.** At 37 operators the median one holds 19% of the archive. oc may have two operators, which then need 50% each, plus
  their other copies: about 3 times the median. The existing factor of 4 allows 68%.

The table no longer patches cached rankings after a server is added or excluded, since that now changes shares. It shares the
cache only when all weights are equal.

## Storage balance

A fast server in region r holds 1/(7 · r/5) times the mean as regional copies alone: 1.8, 2.2, 3.6 and 10.2. Simulated at 150
operators, with its other copies: 1.87, 2.21, 3.62 and 10.7. Every other server holds 0.52.

This is the price. With equal disks, oc's fast servers are full when the archive uses 9% of all space, and eu's at 53%. The next
rank then takes the copy, so only locality is lost. Placement cannot plan for this: a ranking that depended on the archive's size
would move data as it grows.

## Losing a shard

The 7 holders are still distinct operators, so k random losses among 150 lose C(k,7)/C(150,7) of the shards either way.
2,000 trials each:

| Operators lost at once | Lost shards: calculated; no regions; regions | Trials with any loss: no regions; regions | Shards below 4 holders, either way |
|---|---|---|---|
| 15 | 0.0004; 0.0005; 0 | 0.05%; 0 | 0.20% |
| 30 | 0.11; 0.11; 0.11 | 10.9%; 10.6% | 3.0% |
| 45 | 2.53; 2.54; 2.54 | 92%; 81% | 12.1% |

Losing all of eu loses 24 shards without regions and none with them. The new common cause is the fast servers: losing all 120
loses 1 shard and leaves every shard with at most 3 holders, against none and 3% of the shards.

## Capture

| Group | Copies: no regions; regions | Shards with 4 or more of its copies | Shards with all 7 |
|---|---|---|---|
| 700 Sybils of one operator that claim oc and the highest rate | 0.67%; 2.4% | 0; 0 | 0; 0 |
| The same with a false capacity | 2.7%; 2.0% | 0; 0 | 0; 0 |
| A tenth of the operators, with true claims | 10.1%; 11.5% | 0.16%; 0.28% | 0; 0 |
| With false regions and rates | 10.1%; 22.6% | 0.16%; 2.5% | 0; 0 |
| With false capacities too | 31.3%; 25.3% | 12.8%; 6.6% | 4; 1 |

One prefix is bounded by 4/150 = 2.7% of the copies, and 15 of them by 40%. The false tenth was spread evenly over the regions,
which is one strategy and not a proven worst case. A false rate is a second way to reach the cap, so a new region or a higher rate needs
the admins' signatures, as capacity does. The admins can correct both without the operator.
