# Output options replaced a pipe or a link to a descriptor

**Found by** the command line tester, a model: `cli/export-replaces-special-file`.

**Cause.** Only `get` checked for a stream. The other commands renamed a file over the name.

**Fix.** `durable.WriteOutput` writes a pipe, a device or a link to an open descriptor in place. `export`, `publish --certificate`, `operator invite`, `audit` and change files
use it. `get` shares its test, which had missed a link to a descriptor of a regular file under any name but `/dev/stdout`.

**Test.** `TestOutputOptionsKeepPipesAndLinks` failed for `export`, `operator invite` and `get` before the fix.

**Script.** It passes, and so does its control.
