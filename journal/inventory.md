# An inventory without a walk

## Problem

A server may hold millions of files, must attest within 2 s of a start in 64 MB, and must not claim a file that it lacks.

## Options

- An index of stored IDs repeats what the file system knows, and is wrong as soon as a file is deleted. Not built.
- A marker file for each shard needs about 5,000 syncs on each server of a small mesh. Not built.
- **Chosen:** one byte for each shard and the few missing IDs, in one checksummed file that is saved at most every 10 s.
  An old copy is a true, earlier inventory. Each new epoch costs one stat for each file added to a claimed shard.

Files that are certified but not yet fetched are listed, up to 16. Past that the inventory's epoch stays behind, which
keeps the claims on older files. Past 1,024 only the oldest missing epoch of each shard is kept. The first design paused
at an epoch boundary instead, wrongly assuming that the ledger yields additions in epoch order.

A shard that is no longer assigned stays claimed and current until the repairer retracts it. Dropping it at its first new
file is cheaper, but when many operators join at once it could leave the shard with no claimant.

With 100,000 stored files (`go test ./internal/holdings -run - -bench Scale -files 100000`, tmpfs, loaded AMD EPYC, one
run), opening the service takes 2.3 ms and leaves 29 KB on the heap, and a full scrub checks 22,000 tiny files a second.
A run with 500,000 files did not finish within its 110 s limit; 2 million were not measured.

## What the tests found

- A shard that held the epoch back was retracted only when another event arrived. It is now checked periodically.
- Repeated runs on two loaded cores showed a false retraction: a scan saw a file absent, a repair stored it, and the scan
  then reported it lost. Stores during a scan now override it.
- Sampling eight shards at start missed small deletions, and a crash left up to 10 s of writes outside the quota. The
  state now holds a hash of the 256 directories' modification times; a difference starts a background survey.

## Known weakness

A new holder claims a shard only when it is complete. One file that no server can supply therefore keeps the shard's
other files from counting there, although their bytes are fetched.
