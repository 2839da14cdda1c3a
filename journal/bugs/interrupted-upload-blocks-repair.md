# An interrupted upload made servers full

Found by the storage tester, a model: `storage/interrupted-upload-blocks-repair`. 1 MB of an abandoned 96 MB upload reserved all of it for 17 hours, and stopped every repair.

**Cause.** Only an upload that failed for space aborted the suspended parts.

**Fix.** Their space counts as available for the full state, for oversized files and for the repair queue, and any write that needs it aborts them
([the order](full-server-never-refetches.md)). Aborting them as soon as the server is full was rejected: a file that nearly fills the disk could then never resume.
An empty part is aborted outside the table's mutex, since its own write may be waiting to reclaim space.

**Test**, seen to fail at 420af68: `TestInterruptedUploadYieldsItsSpaceToARepair`.

**Script.** It passes, with and without `--control`.

**Cost.** A publisher sends a part again if a repair has taken its space.
