# The holder map before the first audits

## Problem

Right after a new mesh of 28 servers had started, `get -r` of 37,000 chunks took 28 s and 16 CPU-s, and a minute later 2.7 s and 4 CPU-s. The holder map listed only audited shards.
Each file without a mirror costs a lookup, and the client renews its map only after 15 to 25 s.

## Options

| Option | Result |
|---|---|
| List unverified claimants for shards without a holder | After a restart of all servers, 3.7 s. On a new mesh still 28 s: I had guessed that nobody was verified, but 20 servers were, and the map still lacked their shards |
| For shards with fewer than 4 audited holders, list the assigned servers that are verified or await an audit (chosen) | 2.7, 3.5 and 4.3 s on three new meshes, alternating with 23.7, 24.5 and 25.9 s before. A single file's lookup already names those servers |

A model ran each case on a shared machine with a load average of 100 to 750.
