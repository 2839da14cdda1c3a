# `publish` refused the git-annex files of a submodule

**Found by** the Python tester, a model. It exited with code 1, and with `--skip-special` left the files out. 420af68 publishes them.

**Cause.** The check of link targets knew only `.git/annex/objects/`. A submodule's objects are in `.git/modules/NAME/annex/objects/`.

**Fix.** `annexObjectPattern` matches both. A link to the submodule's other version-control data is still refused.

**Test.** `TestAnnexedFileOfASubmoduleIsListed`.

**Cost.** None.
