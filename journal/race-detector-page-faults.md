# Page faults of the race detector

**Problem.** In CI, the package `client` took 176 s alone on 32 cores, and `TestSlowVerificationFailsACertifiedSave` missed the 45 s that a change has.
That test needs 3 s of CPU by itself. Other tests of the package had failed in the same way, and were blamed on the packages that ran beside it.

**Cause.** A model profiled the package with `perf` on a loaded virtual machine. 90% of the samples were in the kernel, and 66% in the TLB shootdowns of copy-on-write faults.
The race detector remaps the shadow memory of each allocation above 64 KiB, and then reads each page before it writes it. The read maps the zero page. The write
replaces it, which interrupts every processor that runs the process, and waits for all of them while it holds a page table's lock. A virtual processor that its host has descheduled answers late.
So the tests delay each other more, the more cores the process has. Go's CPU profile shows this time only as `runtime._ExternalCode`.

## Options

| `GORACE` | Page faults of `JobsReadEachByte…` | Of `VersionsListsOneEpochDuringAPurge` | Its peak memory |
|---|---|---|---|
| Unset | 1,092,000 | 1,084,000 | 1.1 GB |
| `clear_shadow_mmap_threshold` of 1 TiB: overwrite the shadow memory, never remap it | 420,000 | 391,000 | 1.4 GB |
| `no_huge_pages_for_shadow=0` | 529,000 | 520,000 | 1.3 GB |
| Both (chosen) | 182,000 | 134,000 | 1.7 GB |

Each is one run of one test. `make test` now sets both for every package, and no longer runs `client` alone. Neither option turns off a check.

## Result

The whole package with the order that had failed, in three alternating runs on a quiet machine with 32 cores. No test differed between the two.

| | Before | After |
|---|---|---|
| Duration | 102, 112, 114 s | 82, 83, 85 s |
| CPU time in the kernel | 433, 461, 602 s | 54, 71, 79 s |
| CPU time in user mode | 370, 372, 389 s | 285, 297, 307 s |
| `SlowVerificationFailsACertifiedSave` | 15.2, 15.8, 19.4 s | 1.7, 3.2, 3.3 s |
| Failed runs | 2, both in `ColdReadOnASlowLink…` | 0 |

At a load average of 100 to 600, a run before the change had 4 failures and was stopped after 360 s. One after it passed in 220 s, at a lower priority and a load average of 130 to 370.

**Cost.** The package's peak memory is 10 to 11 GB. A plain `go test -race` does not get the setting, since the detector reads it only from the environment.

## Wrong guesses

- **A regression of the product.** Run one at a time, the tests that b6a80594 also has took 255 s of user time there and 288 s here. The failed test took 2.1 and 2.4 s.
  Most of the difference is in `RecheckKeepsTheLimitOfAnOffer`, whose servers now scan the locations of one content with thousands of paths: 13 and 25 s. New tests add 40 s.
- **A limiter that the tests' servers share.** The process was not waiting: it was spinning in the kernel.
- **Other packages starve this one.** Running it alone gave it more cores, and CI still failed.

## Margin

With this setting and [its timing tests in virtual time](intermittent-failures.md), the package passed once in 192 s with the order that had failed. It was confined to 8 shared cores with 32 parallel tests,
while the machine's load average fell from 740 to 100.
