# Memory of a gateway with 5,000 slow readers

**Problem.** The target is 512 MB for 5,000 readers at 50 KB/s. With one shared file, a gateway peaked at 386 MB. With 300 files of 3 MB,
more than its cache holds, it peaked at 694 MB. A heap profile showed 237 MiB of live data beside 100 MiB of stacks. The rest was garbage:
Go lets the heap grow by all of that, stacks included, between collections.

| Option | Result |
|---|---|
| Smaller buffers | Not tried. Most are already one 16 KiB group |
| Release each response's header buffer after its first write | 22 MiB of the profile. Alone, the peak stayed: 710 MB |
| `GOMEMLIMIT` | Not tried. A process that needs more, such as a redirector with a large manifest, would collect continuously |
| That release, and growth only up to 384 MB, but by at least 20% | 499, 438 and 452 MB. With one file, 367 MB |

The last is in use for every command, unless `GOGC` is set. Below 192 MB of live data it changes nothing.
The gateway used 34 to 39 s of CPU in 25 s, with and without it. Figures are `VmHWM` with `GOMAXPROCS=2`, on loopback and on a heavily loaded machine.

**Still open.** In the runs with 300 files, a small read beside the 5,000 had a p99 of 0.7 to 1.8 s, with and without the change, and one exceeded 5 s.
With one file it was under 10 ms. One goroutine dump showed 1,548 runnable goroutines, so the two cores are at least part of the cause.
