# `publish` saved a compressed key that follows a zip file

**Found by** the second publish reviewer, a model, with a tar file of `budget.xlsx` and `keys.tar.gz`. `get -r --delete` also deleted that file.

**Cause.** Go's zip reader accepts about 64 KiB after a directory. The search took the whole file for a zip file, and decompressed nothing after its members.

**Fix.** It also searches the bytes after the last member. A sequential pass over the whole file was rejected, since it would expand every zip file twice.

**Test.** The cases "after a zip" of `TestKeyInNestedContainersIsFound`, seen to fail without the fix.

**Cost.** One more read of a zip file's directory. Not measured.
