# `DIRECTORY//` deleted the correct copy

**Found by** the command line tester, a model: `cli/double-slash-misplaces-files`.

**Cause.** The command removed one trailing slash and the library another, so the listed paths lacked the command's prefix.

**Fix.** `get`, `ls`, `verify` and `export` parse the argument with one function, which refuses a second slash like any other empty segment.

**Test.** `TestDirectoryWithAnEmptySegmentIsRefused` failed before the fix.

**Script.** It passes, and so does its control.
