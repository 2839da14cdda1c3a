# Python read a retired file from a cut-off server without a warning

**Found by** a model tester: `clients/python-cited-version-lacks-warning`, with `epoch=`, with `tag=`, and with a file system from before the partition.

**Cause.** Only the choice of the newest epoch carried the mark to Python.

**Fix.** The bridge puts a mark frame in any response while its client is marked, and each file system warns once. The frame precedes the data: a mark in the status would miss a file that is closed before its end.

**Test.** `TestPythonWarnsOfEveryVersionWithoutAQuorum`.

**Cost.** One read of the client's state for each frame.
