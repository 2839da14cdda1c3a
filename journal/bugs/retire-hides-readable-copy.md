# `retire` omitted another path that kept the bytes public

**Found** by the command-line tester, a model. Eight retired versions had the same bytes as `backup/participants.csv`, and the
command named no other path.

**Cause.** A server returns 8 locations for a hash, and those included the versions to retire.

**Fix.** The client asks for 8 more than it retires, with the parameter `limit`. The command searches again after the retirement,
when servers leave those versions out, and prints the result if it differs. That covers released servers, which ignore the
parameter, and 1,024 or more equal files, for which the preview says that it is incomplete. Rejected: a new field in the query,
which released servers refuse.

**Test.** `TestListedFilesDoNotHideADuplicate`, seen to fail for 8, 100 and 1,024 copies. `cli/retire-hides-readable-copy` passes,
unchanged, with and without `--control` (one run each).

**Cost.** A second search and listing after a retirement.
