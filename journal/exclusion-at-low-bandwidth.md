# Exclusion within 60 s on slow links

The threat model gave 1 Mbit/s as the minimum for P1, by calculation. This measures it. The product was not changed, and the exception stays.

**Method.** 10 servers of 10 operators with the default policy, in one network namespace with an MTU of 1,500, on a busy machine. One `htb` class for each
server and direction, with a queue of 32 kB, took its address and the ports of its dialed sockets. Double attestations of two 81.7 kB payloads, the largest evidence,
went to `POST /v1/evidence`. The time is from the first to the last `server is excluded` in the honest servers' logs.

| Links | Cheats | Seconds, in three runs |
|---|---|---|
| 1 Mbit/s each | 1 | 17.4; 18.5; 20.8 |
| 1 Mbit/s each | 3 at once | 32.1 to 33.6; 27.7 to 32.3; 34.2 to 50.9 |
| 1 Mbit/s for all 10 together | 1, and 3 at once | One run each: at most 3 servers had excluded a cheat after about 3.5 minutes, and peer links closed |

P1 holds at the documented rate, with little margin for three cheats. In the first run each server received 0.44 to 0.82 MB, against 0.16 MB of evidence.

At a tenth of that rate the mesh collapses instead of slowing down. By reading, a server fetches from every announcer after 300 ms, gives each fetch a minute, and
competes with proposals that carry the same evidence. Fewer concurrent fetches would help there, but would let a cheat delay evidence by announcing and
trickling it. That was not tried. No change can remove the exception: below 22 kbit/s, one copy takes over 60 s.
