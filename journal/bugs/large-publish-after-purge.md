# A large publish exited 5 after a large purge

**Seen by** the core tester, a model, three times in a row while servers were killed. The publish fixer, a model, found no sign that the purge causes it, and changed nothing.

Each run replaced or added 25,000 files on 4 servers, on a heavily overloaded machine. A random server was killed about every 4 s.

| Before the runs | Kills | Exit codes |
|---|---|---|
| 75,000 purged versions | No | 0 |
| 75,000 purged versions | Yes | 0, 5 |
| No purge, with each of two builds | Yes | 0, 5, 5 |

In three failures at least three servers were down or starting. The other two had no certificate within 45 s. Every file was readable afterwards.
