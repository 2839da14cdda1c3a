# A failed removal of an adopted tree leaked a private file

Found by the fourth operations tester, a model. After one `ENOSPC` during the removal, the links stayed. A reader then got a private file to which the tree's owner had linked.

**Cause.** The server stopped checking links after the first walk of an empty list, even a failed one.

**Fix** and test are those of [the full volume](full-volume-keeps-adoption.md): the links are removed, and reads check them until a walk succeeds. `TestLinkIsNotReadAfterItsDirectoryFailedToBeRemoved` was seen to fail without that check.
The script passes with and without `--control`.
