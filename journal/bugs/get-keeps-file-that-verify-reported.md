# `get -r` kept a damaged file that `verify` had just reported

**Found by** a model tester: `clients/verify-leaves-wrong-hash-cached`, on a file system that is not local, within 10 minutes of the download.

**Cause.** A read replaced the cached hash only if the file was old enough for a new entry. Otherwise the contradicted entry stayed.

**Fix.** A read that fails, or gives another hash, removes the entry. That also holds for `publish --rehash`.

**Test.** `TestReadRemovesAnEntryThatItContradictsAndCannotReplace` failed without the fix.

**Cost.** One lookup for each file that is read and not stored.
