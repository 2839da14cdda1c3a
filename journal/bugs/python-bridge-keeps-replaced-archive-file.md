# Python: a new file system read the previous archive

**Found by** the connectors tester, a model: `connectors/python-bridge-keeps-replaced-archive-file`.

**Cause.** Bridges were keyed by the archive file's path, and read the file once. Nothing tied a file system to an archive.

**Fix.** A new file system hashes the archive file, and gets a new bridge if the content has changed. The old bridge ends with its last user. Each file
system, and each copy of it, keeps its archive ID and sends it with every request. A bridge refuses a request for another archive.

**Test.** `test_overwritten_archive_file` failed before the fix. The script and its control pass.

**Cost.** One read of the archive file for each file system. A file system with an explicit epoch starts the bridge when it is constructed.
