# `publish` reported a conflict for a version that it had saved

**Found** by the history tester, a model. B replaced the path before A had looked at the manifest. A exited 1, although its
version was in the archive.

**Cause.** Only the path's latest version was examined; see [publish-undoes-retirement.md](publish-undoes-retirement.md).

**Fix.** The same search finds the version, and the command prints the URL of its epoch. No route serves the certificate of a past
epoch to a client, so the manifest root of that epoch is left out of the result. Rejected: copying it from the unsigned
`/v1/epochs/N`.

**Test.** `TestPublishSucceedsOnceIfItsVersionEndsBeforeItIsSeen`, seen to fail without the fix.
`history/conflict-for-saved-version` passes, unchanged, with and without `--control` (one run each).

**Cost.** In this case only, `--json` has no `manifest_root`. `--certificate` then still exits 1 with "the files are saved, but
the certificate was not written", since a save certificate proves live paths.
