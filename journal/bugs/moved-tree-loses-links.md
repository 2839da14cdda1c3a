# A moved tree lost its links

Found by the fourth operations tester, a model. After an adopted tree was copied to a directory whose name sorts first, the server linked nothing and downloaded every file.

**Cause.** The walk skipped each file whose name still led into the old tree, and then removed those links.

**Fix.** The first walk of a new list replaces a link that leads out of the listed directories.

**Test**, seen to fail without the fix: `TestMovedTreeKeepsEveryLinkWhateverItsName`. The script passes with and without `--control`.

**Left.** If a linked file changes and an earlier path has its former bytes, the server fetches them, as for any changed file.
