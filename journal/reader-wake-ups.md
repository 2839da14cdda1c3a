# The reader's wake-ups

**Problem.** On the reference load the library's process used twice the CPU time of the peer's reader, and [its profile was flat](cpu-under-the-reference-load.md). A model did this work.

**Decision.** A reader wakes fewer threads: it reads a fast response in parts of up to 10 ms, its socket calls bypass Go's monitor thread, and a timely request runs on its caller's goroutine.
