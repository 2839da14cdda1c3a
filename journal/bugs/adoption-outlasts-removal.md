# A missing adopted directory kept another one adopted

**Found by** the operator tester, a model: `operator/adoption-outlasts-removal`.

**Cause.** While any directory was missing, the walk kept every entry outside the directories that it could resolve.

**Fix.** It keeps only the entries below the missing directory, whose path it resolves as far as its links exist. If that misses a link, the entry is withdrawn and hashed again
later, which is safe. Recording each entry's root was rejected, since existing indexes lack it.

**Test.** `TestRemovedDirectoryLosesItsLinksWhileAnotherIsMissing` failed before the fix.

**Script.** It passes, and so does its control.
