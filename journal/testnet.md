# The test network and its load generator

## Addresses

Problem: dozens of meshes run at once in `go test`, and a killed server must get its address back when it restarts.

| Option | Outcome |
|---|---|
| Bind port 0, close, pass the port on | Not built. The port is in the ephemeral range, so any outgoing connection can take it while the server is down |
| Port blocks on 127.0.0.1 | 16,384 ports below the ephemeral range give 16 meshes of 256 servers. Kept for macOS, which has one loopback address |
| One `127.N.0.0/16` for each mesh, one address for each server | Chosen on Linux: 254 meshes of any size. Mirrors also differ by host, which aria2 needs in order to recover from a liar |

Probing by bind is not enough, because the addresses of a killed server look free. A lease file that names the mesh's
directory covers that. The probe holds `syscall.ForkLock`, since a concurrent fork keeps a copy of the socket until its exec.

## One seed, one archive ID: a wrong guess

At first the seed determined the whole genesis. The command line remembers the newest epoch of each archive ID, so a
second mesh from one seed would look like a rollback. The archive's name is now random unless several hosts must agree
on it. Keys and placement still depend only on the seed.

## Load

- Open loop, with latency from the scheduled time, and a failure counted as the timeout.
- Go's timers resolve to 1 ms, a fifth of the 5 ms target, so the last 2 ms of a wait use `nanosleep`.
- Each record has the generator's own delay. On the shared machine it reached a p99 of 107 ms in a run whose read p99
  was 163 ms (36 servers, 2,000 reads/s, load average above 200), so such a run says nothing about the mesh.
- The benchmark uses 8 generator processes: 64 clients with connections to 600 servers exceed one process's 20,000
  descriptors.
- Reads are checked against data recomputed from the seed. The first generator used the BLAKE3 output stream, and the
  range cases then reported every sampled digest as wrong (118 of 118). The servers were right: `OutputReader.Seek` in
  `lukechampine.com/blake3` 1.5.3 gives other bytes than reading up to an unaligned offset. The generator is now AES-CTR,
  and a test compares its ranges with the written file.
- CPU time comes from each process's CPU clock. `/proc/PID/stat` counts in 10 ms, and an idle server's budget for a
  whole minute is 300 ms.

## Data in memory for tests

With several meshes on one ext4 disk, 3,000 files took 30 s to publish (99 files/s), and the Go source tree 76 s. The
accelerated policy has timeouts of 0.1 to 2 s, so the multi-process tests use `/dev/shm` where it is large enough. They
therefore do not test the real disk's syncs; the crash tests of each store do.

## Trace input

Of 58 saved variants of one trace, 4 changed the result without a message. A trace with CR line endings was read as a
header without rows, and is now refused. The other 3 changed the bytes of a path (NFD, a no-break space, padding), which
by design names another file, and the history shows "not found".
