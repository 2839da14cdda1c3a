# A second copy in each larger region

A model did this work, and the tests.

**Problem.** [A third of the slowest 1% of reads](read-tail.md#causes) left their region because its one fast holder was offline. The three copies
beside the four [primary ones](regional-placement.md) followed the base ranking: 30% of them were on 50 Mbit/s links, and a region often had none.

## Options

The read simulator ran 40 s of the reference load, with 10% offline and 5% cheating, and lost the fastest tenth at 30 s. Pairs are the p99 in ms of the first 28 s, and of the
last 10 s. They are geometric means of 6 seeds on 60 servers, and one seed on 600, which was the same for all options. Seeds differ by up to a factor of two, so only rows of one column compare.
Commit 4797908d has the experiment. Every option but the ninth keeps the four fast copies.

| The other three copies | 60 servers | 600 servers |
|---|---|---|
| By the base ranking, as before | 376; 925 | 496; 1,471 |
| On 500 Mbit/s servers of any region | 344; 873 | 473; 1,294 |
| One each in three random regions | 346; 867 | 478; 1,340 |
| One each in the three smallest regions | 369; 889 | 559; 1,539 |
| One each in the three largest regions | 325; 863 | 447; 1,172 |
| The same, on 500 and 50 Mbit/s servers alike | 375; 962 | 500; 1,328 |
| The same, on any server in proportion to its link | 326; 991 | 438; 2,089 |
| The same, on a second fast server | 343; 2,377 | 423; 4,207 |
| All seven in proportion to the links, two in each large region | 361; 859 | 452; 1,609 |
| The three largest regions, and `oc` on a 500 Mbit/s server too | 438; 970 | 490; 1,283 |
| Eight copies, a fast and a 500 Mbit/s one in every region | 298; 770 | 411; 1,101 |

**Wrong guesses.** The earlier entry asked for a second *fast* copy. That is the worst option after the loss: the surviving fast links
cannot carry the load, and the 500 Mbit/s links hold nothing. I expected the small regions, whose neighbors are farthest, to need the second copy most. The large ones have more readers.

Two more were run on three further seeds of 600 servers, where the base ranking had 512; 1,586 and the three largest regions 420; 1,279.
A second copy in only two regions gave 487; 1,387. Letting 50 Mbit/s servers take a tenth of a 500 Mbit/s server's share gave 425; 1,280, so slow volunteers keep some copies at no cost.

## Decision

[Secondary copies](../docs/design/placement.md#secondary-copies) go to the largest regions, and to the servers that primary copies leave below twice their share. That rule needs no notion of a
medium link: in the reference network it selects the 500 Mbit/s servers, and among equal links it selects all. An eighth copy would gain 8% more for 14% more disk.

| The built ranking | Before | After |
|---|---|---|
| 60 servers, 6 seeds | 376; 925 | 330; 811 |
| The same at an MTU of 1,500 | 581; 1,700 | 490; 1,538 |
| 600 servers, 4 seeds | 508; 1,556 | 441; 1,252 |
| Those seeds, steady | 496, 527, 560, 456 | 455, 462, 456, 396 |
| Bytes sent for each byte read, 600 servers | 1.08 | 1.06 |
| Ranking all shards of 150 operators, on a loaded machine | 177 ms | 257 ms |

All of these are simulated, except the last. An upgrade moves 1.43 copies of each shard, where 1.42 must move, and no primary copy.
A digest of 22,784 rankings of format 3 equals that of release 29ef398.

The cost is disk balance: a 500 Mbit/s server in `asia` stores 1.3 times the mean instead of 0.5, and the slower servers of `oc` store nothing.
A policy of eight holders gives the eighth copy to the base ranking, since a policy changes no ranking.

## What stands in the way

- **Twice the steady p99 after the loss** is missed: it is 2.5 to 2.8 times, from 2.5 to 3.1. The 600 servers have 399 Gbit/s. The loss takes 120, and the offline and cheating ones 15% of the rest.
  Paced at 92%, 218 Gbit/s remain for a load of 190. No placement avoids the queues of links that are 87% full, and eight copies also gave 2.6 to 2.7 times.
- **Failed reads** after the loss did not fall: 129 against 135 in the four runs of 600 servers. The simulator counted 141 reads of files that had no running, honest holder, and no failure was an early refusal.
  By calculation 6.1 of the 16,384 shards are in that state, against 7.9 before, since the loss takes half of four of the seven holders. Without regions it is 0.6.
- **An operator with 700 slow servers** in `eu` and the largest weight held a copy of 9.9% of the shards, and now holds 1.5%. Among 15 other operators that is 86% and 22%.
