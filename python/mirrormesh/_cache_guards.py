"""Corrections to fsspec's caching file systems, which apply only where one wraps an archive.

These methods of a cache never call their counterparts in the target file system, so no override there can correct them.
"""

from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.cache_metadata import CacheMetadata
from fsspec.implementations.cached import CachingFileSystem, WholeFileCacheFileSystem

from mirrormesh.errors import ArchiveError

Method = Callable[..., Any]


def _call_target(original: Method, cache: CachingFileSystem, *args: Any, **kwargs: Any) -> Any:
    """Bypass original, which returns False after any exception."""
    return getattr(cache.fs, original.__name__)(*args, **kwargs)


def _read_files(
    original: Method,
    cache: CachingFileSystem,
    path: Any,
    recursive: bool = False,
    on_error: str = "raise",
    *args: Any,
    **kwargs: Any,
) -> Any:
    """Call cat so that on_error applies only to absent files."""
    results = original(cache, path, recursive, "raise" if on_error == "raise" else "return", *args, **kwargs)
    if not isinstance(results, dict):
        return results
    for result in results.values():
        if isinstance(result, ArchiveError):
            raise result
    return {name: data for name, data in results.items() if on_error == "return" or not isinstance(data, Exception)}


def _open_sparse_file(original: Method, cache: CachingFileSystem, path: str, *args: Any, **kwargs: Any) -> Any:
    """Refuse to add blocks to the sparse file of another version, which fsspec does even with check_files."""
    name = cache._strip_protocol(path)
    usable = cache._check_file(name)
    if not usable or usable[0]["blocks"] is not True:
        metadata = CacheMetadata(cache.storage)  # The cache's own copy may lack the entries of other instances.
        metadata.load()
        stored = metadata.cached_files[-1].get(name)
        if any(entry["uid"] != cache.fs.ukey(name) for entry in (stored, usable and usable[0]) if entry):
            raise ArchiveError(
                f"cache_storage={cache.storage} holds blocks of another version of path={name!r}; "
                "give each epoch its own directory"
            )
    return original(cache, path, *args, **kwargs)


def _remove_outdated_file(original: Method, cache: CachingFileSystem, path: str) -> Any:
    """original records the new version before its download, so the old version's file must not outlast it."""
    stored = cache._metadata.cached_files[-1].get(path)
    if stored and stored["uid"] != cache.fs.ukey(path):
        Path(cache.storage[-1], stored["fn"]).unlink(missing_ok=True)
    return original(cache, path)


def install_cache_guards(target_type: type) -> None:
    """Wrap the faulty methods. A cache that has no target_type below it runs the original ones."""

    def has_target(fs: object) -> bool:
        while isinstance(fs, AbstractFileSystem) and not isinstance(fs, target_type):
            fs = object.__getattribute__(fs, "__dict__").get("fs")  # A cache forwards vars(fs) to its target.
        return isinstance(fs, target_type)

    def wrap_method(cache_type: type, name: str, guard: Method) -> None:
        original = getattr(cache_type, name)

        @wraps(original)
        def dispatch_call(cache: CachingFileSystem, *args: Any, **kwargs: Any) -> Any:
            return guard(original, cache, *args, **kwargs) if has_target(cache) else original(cache, *args, **kwargs)

        setattr(cache_type, name, dispatch_call)

    wrap_method(CachingFileSystem, "exists", _call_target)
    wrap_method(CachingFileSystem, "isfile", _call_target)
    wrap_method(CachingFileSystem, "cat", _read_files)
    wrap_method(WholeFileCacheFileSystem, "cat", _read_files)
    wrap_method(CachingFileSystem, "_open", _open_sparse_file)
    wrap_method(WholeFileCacheFileSystem, "_make_local_details", _remove_outdated_file)
