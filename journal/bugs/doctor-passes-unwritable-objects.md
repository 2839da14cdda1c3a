# `doctor` passed a server that could not store a file

Found by the fourth operations tester, a model. After root had restored `objects` with `cp -r`, every `publish` failed and purged bytes stayed. `doctor` and `status` reported nothing.

**Cause.** Only a lack of space made a server full.

**Fix.** Every 30 s the server checks its access to the object directories, and confirms a refusal by trying to create a file. It is full while one refuses, so `status`, repair and the alert see it, and `doctor` fails with the path.

**Test.** `TestServerIsFullWhileAnObjectDirectoryRefusesWrites` was seen to fail when a refusal no longer made the server full. The script showed the bug for the tester, and passes with and without `--control`.

**Cost.** 773 `access` calls in 30 s. One such directory of 256 makes the server full. Among 3 operators it then still stored 10 of 10 new files, and every `publish` succeeded.
