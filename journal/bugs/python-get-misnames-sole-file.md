# `fs.get` with `maxdepth` saved a file under its directory's name

**Found by** a model tester, who compared 288 forms of `fs.get` with fsspec's memory file system. If only `top/t` was within `maxdepth`, its bytes were saved as the file `DIRECTORY/top`.

**Cause.** fsspec takes a sole result for the requested path itself.

**Fix.** For a directory, `get` derives each destination from the file's relative path.

**Test.** `test_get_with_maxdepth_keeps_the_name_of_a_sole_file`.

**Cost.** None.
