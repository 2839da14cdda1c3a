# Where the time of a read goes, on 600 machines

A model did this work. Pairs are p50; p99 in ms.

## The question

What is the p99 at full size, beside the peer's, and what limits it? [Sixty machines](reads-on-separate-machines.md) cannot show a reader that has 240 servers in its region and rarely meets one twice,
151 voters, 2 million entries or 700 running Sybils. One host cannot run them: 274 servers on a shared host of 32 cores failed every read at 1% of the rate.
Format 4 has never run at this size, and neither has the peer. The plan has 770 machines.
