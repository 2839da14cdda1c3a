# The move to a new archive left out files

**Found by** a model that followed the runbook (J10), which no test had done.

**Cause.** The runbook named no commands. A plain `publish` of the download leaves out version-control directories and exits 0, so the new archive lacked a `.git` that the old one had.
An archive file that named only the lost server made `get` exit 5.

**Fix.** [The manual](../../docs/manual/moving.md) has the commands, with `--include-vcs` and `--server`.

**Test.** `TestAnArchiveWithoutAQuorumMovesToANewOne` loses one of two voters, and runs that page with an empty client cache. It saves an old version, moves a mirror with `--adopt`,
and checks that a retired file does not return. It failed without the flag.

**Cost.** None.
