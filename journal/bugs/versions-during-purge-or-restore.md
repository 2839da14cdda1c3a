# `versions -r` showed a state of no epoch during a purge or a restore

**Found by** a model, from the code. Both tests below then showed it.

**Cause.** A long listing [reverts later entries](versions-mixes-two-epochs.md) to its first epoch. A second purge overwrites the first one's epoch, and a restore clears the reason.
The version appeared as retired instead of purged, or without its reason.

**Fix.** Such an entry is looked up under the first epoch's root. Pinning the whole scan was rejected: every long listing would fail once servers drop the old pages.

**Tests.** `TestVersionsListsOneEpochDuringAPurge` and `TestVersionsListsOneEpochDuringARestore`, seen to fail without the fix. It was not tried on processes.

**Cost.** One lookup for each version that is purged or restored during the listing. If the servers have dropped that root's pages, after some minutes, the listing exits 5.
