# On a nearly full volume, a tree that was absent for one walk was not linked again

Found by the reviewer of the read path's fixes, a model. No release had it. On a volume that was 96% full, the server linked none of its 40 files again.

**Cause.** Only the same walk could reuse the [space that it had freed](touched-tree-loses-links-at-reserve.md) within the reserve.

**Fix.** Later walks of that process may reuse it too, while half of the reserve stays free. Other writers may have taken it meanwhile, and the ledger needs the rest.

**Test**, seen to fail without the fix: `TestReturnedTreeReusesItsSpaceDownToHalfOfTheReserve`. The script passes with and without `--control`.

**Cost.** On a fuller volume, or after a restart, returned files need space beyond the reserve, like new ones. `doctor` fails until they have it.
