# Idle priority for votes, gossip and planning

## Problem

With 600 servers on 32 cores and no saves, the read p99 was 5 to 8 ms. With two saves a second it was 130 to 150 ms. In each epoch 135 voters verify a quorum
at the same moment, twice: 740 ms of CPU each time, on about 8 spare cores. The kernel shares the CPU fairly among threads, so the load generators, which need most
of a core each, got a fifth of one and fell behind.

## Options

One mesh, one 12 s run each, in this order, with the policy switched at run time. The machine is that of [control-plane.md](control-plane.md).

| Priority | Applied to | p50 | p99 | p99.9 | Save p50 |
|---|---|---|---|---|---|
| `SCHED_IDLE` | Signature batches | 0.93 ms | 15.4 ms | 46 ms | 315 ms |
| `SCHED_IDLE` | And every voter event | 0.94 ms | 9.4 ms | 20 ms | 457 ms |
| **`SCHED_IDLE`** | **And gossip, audit evaluation and repair planning** | **0.53 ms** | **5.7 ms** | **14 ms** | **193 ms** |
| `nice` 10 | The same | 0.99 ms | 21.5 ms | 99 ms | 258 ms |
| Normal, with a 50 ms time slice | Signature batches | 1.6 ms | 151 ms | 262 ms | 206 ms |

The third run also had the least competition from other work, so part of its lead is luck. The last row was the design until 93c8bec, which removed it.
A long slice lets a waking thread preempt, but only one that has not had more than its fair share, and a busy client always has.

I had rejected `SCHED_IDLE` without a trial, because of starvation. That objection was right, and the trial showed that it was worth solving.

## Bounding starvation

An idle-priority thread has 0.3% of a normal thread's weight. On a machine that other programs saturate, it would stop voting. Worse, it holds one of Go's
processors, and the garbage collector stops the whole process until that thread runs again.

| Option | Result |
|---|---|
| A goroutine with a timer restores the priority | It cannot run while the collector waits, which is the worst case |
| A child process at idle priority | No inversion, but a second process, and only signatures could move there |
| **A thread outside the Go scheduler** | It reads a `timerfd` and calls `sched_setscheduler`, and the runtime sees one endless system call |

The chosen design needs `runtime.entersyscall` by `go:linkname`, which the Go project keeps for such use. After an expiry nothing is demoted for 3 s, since otherwise
each of a proposer's 135 small events could wait for the whole limit. Only one thread is demoted at a time, and none with a single processor, so a read always finds one.

The first limit was 250 ms for everything. An epoch that all servers import at once is 10 CPU-seconds, so hundreds of threads expired together and the p99 of those
seconds was 700 ms. Votes now get 400 ms and the rest 1 s. That alone did not help (p99 15 and 862 ms in two runs); spreading the imports is change 9 of [control-plane.md](control-plane.md).

## Limits

- Leaving `SCHED_IDLE` needs `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20. Without either, nothing is demoted.
- It is on only above 256 servers. In a smaller mesh the computations are short, and an accelerated policy has timeouts below these limits.
- At 85% utilization the idle-priority queue is seldom empty, and saves slow down: p50 622 ms in the most loaded run.
- SIGKILL ends the watchdog too. With a load average above 250, 4 of 8 killed servers in one sample kept a runnable `SCHED_IDLE` thread, one for over 60 s, and with it their ports.
  It costs time only, and is not fixed: nothing in the process runs after SIGKILL.
- An exclusion takes effect in a demoted step. In the logs of 14 exclusions on 256 servers, it followed the evidence by at most 0.05 s at the median, and by up to 2.2 s at p99.

The idle priority was later removed: see [report-delay.md](report-delay.md).
