# Python read the newest version for a misspelled `epoch` or `tag`

**Found by** a model tester: `use/python-ignores-misspelled-version-option`.

**Cause.** fsspec's base class ignores unknown options.

**Fix.** They raise `ValueError`, except the five that fsspec defines for every file system. A top-level option of a chained URL belongs to the outer file system, which may still ignore it.

**Test.** `test_unknown_storage_option_is_refused`.

**Cost.** Code that passes an option of another file system, such as `anon`, must drop it.
