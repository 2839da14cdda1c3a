# Repairs and unverified servers under the reference load

Seed 9723 started 736 repairs at ed2119cc, and 137 before. On 400 servers, one run reported 27 servers without a fault as unverified. A model traced both.

## The repairs are due

The faults of a seed and the placement are deterministic, so the copies that the rules require can be counted. For seed 9723 on 60 servers:

| Absent | Shards below 4 holders | Copies up to 5 |
|---|---|---|
| Three cheats, and the four servers that are offline from the start | 6 | 11 |
| And a 2,000 Mbit/s server from second 20, and another server from second 40 | 33 | 67 |
| And a further 2,000 Mbit/s server from second 60 | 523 | **1,080** |

A run of that seed for 90 s started **1,085** emergency copies, most of them from 10 s after the last fault. An audit that times out makes the other auditors ask at once, so a loss is known after 7 to 55 s.
The reported runs ended 10 s after that fault. They counted whatever part of the 1,080 had started by then, which depends on when the next audit was due. So the figure shows no regression, and the promise of 2 minutes needs these copies.

**Wrong guess:** that the read load made honest holders fail their audits. The same count came at a twentieth of the rate.

## The unverified servers

The equipment counted a server whose metrics took over 3 s as unverified. That run's hosts withheld up to 69% of a machine's CPU time, and its servers' logs were not kept, so the 27 cannot be split now.
The report has separate counts from now on.

The run above had a load average of 700, with 42% stolen. Once the repairs filled the one process that emulates all links, public reads of auditors timed out, and 35 servers became unverified for that cause, which started further repairs.
Real links share no process, so this is no evidence about them. Whether repairs can do the same to a real link was not measured.
