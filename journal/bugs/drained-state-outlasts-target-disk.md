# A read-only disk stayed `drained` after the disk with its copies had failed

**Found by** a model tester: a repeated `disk drain` said "safe to unmount" at once, and 54 of 60 files were then on no disk of the server.

**Cause.** Nothing withdrew the result of a pass.

**Fix.** A pass holds only for the ranking in which it ran, and ends with a probe of every disk. A reload makes a new ranking, so each `disk drain` waits for a pass that began after it.
So do a quarantine on another disk, and a restored file on the draining one. `disk remove` no longer takes a `drained` disk without `--force`, since it runs no pass.

**Test.** `TestDrainedStateEndsWithTheDiskThatHasTheCopies`. The tester's script passes.

**Cost.** A repeated drain of a read-only disk copies its files again.
