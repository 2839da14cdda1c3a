# Python read the newest version for a misspelled `epoch` or `tag`

**Found by** a model tester: `use/python-ignores-misspelled-version-option`.

**Cause.** fsspec's base class ignores unknown options.

**Fix.** They raise `ValueError`, except the five that fsspec defines for every file system. A top-level option of a chained URL belongs to the outer file system, which may still ignore it.
A path with `::` in a URL had the same cause: fsspec split it, passed the rest as options, and the first part was read. It now raises `ValueError` too, also later in a list of URLs.

**Tests.** `test_unknown_storage_option_is_refused` and `test_url_whose_path_has_two_colons_is_refused` failed without the fix.

**Cost.** Code that passes an option of another file system, such as `anon`, must drop it.
