# aria2 saved nothing for a name with a control character

**Found by** the journal of 420af68 (J27). A model reproduced it: for a name with a line break, the manual's command exited 0 without a file.

**Cause.** aria2 drops a Metalink's file whose name has a control character.

**Fix.** The Metalink has U+FFFD in its place, as it had for the characters that XML forbids.

**Test.** `TestMetalinkNameHasNoControlCharacter` failed without the fix. The script passes, and so does its control.

**Cost.** Every Metalink client saves such a file under the changed name.

## The other names of J27

| Case | Result |
|---|---|
| wget saves `%41.txt` as `A.txt`, which can overwrite that file | Open. 1.21.3 and 1.25.0 do so with Python's `http.server` too. An attempt failed: a doubly encoded `Content-Disposition` and `--content-disposition` gave the right name. With that flag, a copy of an earlier epoch over a later one kept the later bytes and exited 0, and a name with quotes was lost at the stable address |
| GDAL needs `%2B` for `+` | GDAL 3.13.3 opened `/vsicurl/URL/files/d/a+b.asc` correctly beside `a b.asc`. Its form `/vsicurl?url=` failed with an error |
