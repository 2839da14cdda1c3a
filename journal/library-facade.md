# The library as a facade, and its file system

## Problem

Package `client` was 74 files and 9,040 lines around one type, whose methods did everything from HTTP calls to staging.
Any file could use any field, and a program that wanted one version of a tree had to pass an epoch to every call.
The author and the testers are models.

## The split

| Option | For | Against |
|---|---|---|
| Embed internal types in `Client` | No wrappers | `go doc` shows no promoted method, and whatever the packages export for each other becomes public |
| Aliases of internal types | Few moves | The fields lose their documentation, and the test that no internal type is exposed would have to go |
| **Types in `client/model`, documented wrappers in `client`** | Both stay | One wrapper for each method, and one alias for each name |

A program moved the declarations by a table, from the type checker's view: it exported what crossed a package, turned the methods
outside `session` into functions, and printed every dependency that pointed upwards. There were 39 of those, such as the relay plan inside the query
code and the table scan inside staging. It was run again on each new commit, so no concurrent edit had to be merged.

The aim was that the code would not grow, and that was missed: the wrappers, aliases, comments on newly exported names and import lists
added about 600 lines. The tests of the library stay in `client`, since they share their fixtures.

## Reading ahead of `fs.WalkDir`

`fs.WalkDir` with `fs.ReadFile` asks for one file at a time, so 37,000 files cost at least 37,000 round trips: 12 minutes at 20 ms.
A snapshot therefore treats two whole reads of neighbors in the manifest as the start of a scan. Each further read earns credit for 8 times its size,
which `ReadFiles` spends on the next files, up to 112 MiB. A random reader earns nothing, and no reader wastes more than 8 times what it reads.

The first version gave up whenever the reader had moved its cursor. The listing of the next files takes one round trip, and so does the reader's next
file, so on a busy machine it could lose that race every time. A test caught it. It now passes over the files that the reader has reached.

## Python

`cat` and `cat_ranges` ran 32 threads with one request each, and `get` saved one file after another. The times are for 37,000 chunks and a new
process on the data-set mesh, on a shared machine with a load of 40 to 100, so they give only the order of magnitude.

| Step | `cat`, s |
|---|---|
| Before (one run) | 30 |
| One request for all ranges, over single reads (one run) | 6.5 |
| The same over batched reads (one run) | 3.2 |
| A directory is listed by the bridge, while it downloads (six runs) | 2.1 to 2.7 |

In those six runs `ReadFiles` took 1.9 to 4.1 s, `fs.WalkDir` 1.9 to 4.8 s, `fs.get` 1.6 to 2.6 s, and `find` with `cat_ranges` 2.4 to 4.0 s.
A list of paths costs its listing first, about 0.6 s, because the caller needs it before it can ask.

`fs.get` could have called `get -r` as a whole. But the package promises more for an existing file than a rename does: it respects `flock`, and open
descriptors read the download. So the bridge saves only new files, keeps correct ones, and declines the rest, which Python saves as before.
A local error is declined too, so that Python raises its own `OSError`. The cost is that changed files go 32 at a time.
Patterns and lists get their destinations from fsspec's own `get`, run on an object that only records them; a test compares both on 26 combinations.
With a pattern, fsspec asked `isdir` for each of 1,200 directories, which took 1.3 s, until `find` cached them.
