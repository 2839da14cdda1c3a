# Page faults of the race detector

**Problem.** In CI, the package `client` took 176 s alone on 32 cores, and `TestSlowVerificationFailsACertifiedSave` missed the 45 s that a change has.
That test needs 3 s of CPU by itself.

**Cause.** In a profile of the package with `perf`, 90% of the samples were in the kernel, and 66% in the TLB shootdowns of copy-on-write faults.
The race detector remaps the shadow memory of each allocation above 64 KiB. It then reads each page before it writes it. The read maps the zero page, and the write
replaces it, which interrupts every processor that runs the process and waits for all of them.

**Change.** `make test` sets `GORACE` so that the detector overwrites the shadow memory and keeps it in huge pages.
