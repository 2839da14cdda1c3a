# `get -r --delete -o .` deleted `.git` and the archive file

**Found by** a model that used the product as a new owner, and updated the directory that it had published.

**Cause.** `publish` leaves version-control data out, so the archive lacks it, and `--delete` took it for extra.

**Fix.** `--delete` keeps version-control data unless the archive has that same directory. It also keeps what the command itself uses: the archive file, the `--files-from` list and the cache directory. `verify` still lists them, since it must not hide a file.

**Test.** `TestDeleteKeepsVersionControlDataAndTheFilesOfTheCommand` failed without the fix.

**Cost.** A `.git` that the archive has deleted stays in its copies.
