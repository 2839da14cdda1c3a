# `get -r` removed a downloaded directory named like its probe

**Found by** the clients tester, a model, as a lead from the code. The command exited 0 for `a/.mirrormesh-probe.part/file`.

**Cause.** The cleanup takes a directory of that name for an abandoned probe, at any depth. Only a top-level one was refused.

**Fix.** The name is refused at any depth: `get` names the file and exits 1.

**Test.** `TestGetTreeRefusesADirectoryThatItWouldRemoveAsAProbe` failed without the fix.

**Cost.** Such a file must be downloaded by itself.
