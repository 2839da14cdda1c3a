# `get -r --delete` failed on a name that is not UTF-8

**Found by** a tester of public reports about other tools, a model: `known/get-delete-latin1-directory`.

**Cause.** `io/fs` refuses such names.

**Fix.** The search for extra files, which `verify` shares, opens them through `os.Root` directly.

**Test.** `TestGetDeletesADirectoryWhoseNameIsNotUTF8` failed before the fix.

**Script.** It passes, and so does its control.
