"""Corrections to fsspec's caching file systems, which apply only where one wraps an archive.

These methods of a cache never call their counterparts in the target file system, so no override there can correct them.
"""

import errno
import os
import shutil
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar
from functools import wraps
from pathlib import Path
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.cache_metadata import CacheMetadata
from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem, WholeFileCacheFileSystem
from fsspec.utils import tokenize

from mirrormesh._block_cache import BlockFile, BlockFileCache
from mirrormesh._complete_file import CompleteFile
from mirrormesh._output import open_output
from mirrormesh.errors import ArchiveError

if sys.platform != "win32":
    import fcntl

BLOCK_FILE_SUFFIX = ".mirrormesh-blocks"
MAX_ATTEMPT_COUNT = 3

Method = Callable[..., Any]

# The id of the cache of each running _open. That of fsspec 2024.12.0 calls itself after every download.
_opening_cache_ids: ContextVar[tuple[int, ...]] = ContextVar("opening_cache_ids", default=())


def _call_target(original: Method, cache: CachingFileSystem, *args: Any, **kwargs: Any) -> Any:
    """Bypass original, which returns False after any exception, or takes a name with "[" for a pattern."""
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
    _raise_read_errors(cache, results.values())
    return {name: data for name, data in results.items() if on_error == "return" or not isinstance(data, Exception)}


def _read_ranges(
    original: Method,
    cache: CachingFileSystem,
    paths: list[str],
    starts: Any,
    ends: Any,
    max_gap: int | None = None,
    on_error: str = "return",
    **kwargs: Any,
) -> Any:
    """Call cat_ranges so that on_error applies to absent files, and only to them."""
    try:
        results = original(cache, paths, starts, ends, max_gap, on_error, **kwargs)
    except FileNotFoundError:  # simplecache downloads all files first, and ignores on_error for that.
        results = AbstractFileSystem.cat_ranges(cache, paths, starts, ends, max_gap, on_error, **kwargs)
    _raise_read_errors(cache, results)
    return results


def _raise_read_errors(cache: CachingFileSystem, results: Iterable[Any]) -> None:
    for result in results:
        if isinstance(result, ArchiveError | ValueError) or _is_eviction(cache, result):
            raise result
        if isinstance(result, Exception) and not isinstance(result, FileNotFoundError | IsADirectoryError):
            raise ArchiveError(f"a read through cache_storage={cache.storage} failed: {result!r}") from result


def _is_eviction(cache: CachingFileSystem, error: object) -> bool:
    """Report whether error results from a deletion in the cache's storage. os.makedirs raises FileExistsError then."""
    if not isinstance(error, FileNotFoundError | FileExistsError) or not isinstance(error.filename, str):
        return False
    return any(Path(error.filename).resolve().is_relative_to(Path(storage).resolve()) for storage in cache.storage)


def _retry_after_eviction(cache: CachingFileSystem, call: Callable[[], Any]) -> Any:
    """Never pass on a local FileNotFoundError: Zarr would use the fill value."""
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            return call()
        except OSError as error:
            if not _is_eviction(cache, error):
                raise
            last_error = error
    raise ArchiveError(
        f"a file of cache_storage={cache.storage} was deleted during each of {MAX_ATTEMPT_COUNT} attempts"
    ) from last_error


def _call_original(original: Method, cache: CachingFileSystem, *args: Any, **kwargs: Any) -> Any:
    return original(cache, *args, **kwargs)


@contextmanager
def _lock_directory(directory: str) -> Iterator[None]:
    """Exclude other threads and processes, if the file system can lock a directory."""
    with ExitStack() as cleanup:
        if sys.platform != "win32":
            with suppress(OSError):
                descriptor = os.open(directory, os.O_RDONLY)
                cleanup.callback(os.close, descriptor)
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                cleanup.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)  # A forked child may keep the descriptor.
        yield


def _format_block_file_name(name: str, uid: str, block_size: int | None) -> str:
    return f"{tokenize(name, uid, block_size)}{BLOCK_FILE_SUFFIX}"


def _has_version(entry: dict[str, Any], name: str, uid: str) -> bool:
    if entry["fn"].endswith(BLOCK_FILE_SUFFIX):  # CacheMetadata.save can join the fn and the uid of two versions.
        return bool(entry["fn"] == _format_block_file_name(name, uid, entry["blocksize"]))
    return bool(entry["uid"] == uid)


def _check_version(cache: CachingFileSystem, name: str, entry: dict[str, Any] | None) -> None:
    if entry and not _has_version(entry, name, cache.fs.ukey(name)):
        raise ArchiveError(
            f"cache_storage={cache.storage} holds blocks of another version of path={name!r}; "
            "give each epoch its own directory"
        )


def _create_block_entry(cache: CachingFileSystem, name: str, block_size: int | None) -> dict[str, Any]:
    """Record the BlockFile of name in fsspec's index, which then serves only for expiry and eviction."""
    metadata = CacheMetadata(cache.storage)  # The cache's own copy may lack the entries of other instances.
    metadata.load()
    stored = metadata.cached_files[-1].get(name, {})
    _check_version(cache, name, stored)
    with cache.fs.open(name, block_size=stored.get("blocksize", block_size)) as file:  # It refuses a directory.
        uid, size, block_size = cache.fs.ukey(name), file.size, file.blocksize
    entry = {
        "original": name,
        "fn": _format_block_file_name(name, uid, block_size),
        "blocks": set(),
        "blocksize": block_size,
        "size": size,
        "time": time.time(),
        "uid": uid,
    }
    with _lock_directory(cache.storage[-1]):
        metadata.load()
        _check_version(cache, name, metadata.cached_files[-1].get(name))
        metadata.update_file(name, entry)
        metadata.save()
        cache._metadata, cache._cache_size = metadata, None
    return entry


def _open_sparse_file(original: Method, cache: CachingFileSystem, path: str, mode: str = "rb", **kwargs: Any) -> Any:
    """Replace original, whose index lists blocks that a deleted or concurrently created file lacks."""
    name = cache._strip_protocol(path)
    usable: tuple[dict[str, Any], str] = cache._check_file(name) or ({}, "")
    entry, local_path = usable
    has_block_file = local_path.endswith(BLOCK_FILE_SUFFIX)
    if mode != "rb" or (entry.get("blocks") is True and not has_block_file):
        return original(cache, path, mode, **kwargs)
    if not has_block_file:
        entry = _create_block_entry(cache, name, kwargs.get("block_size"))
        local_path = os.path.join(cache.storage[-1], entry["fn"])
    blocks = BlockFile(local_path, entry["size"], entry["blocksize"])
    is_complete = blocks.is_complete()
    if not is_complete:
        _check_version(cache, name, entry)
    file = cache.fs._open(name, mode, **kwargs | {"cache_type": "none", "size": entry["size"]})
    fetch_range = file._fetch_range

    def fetch_blocks(start: int, end: int) -> Any:
        _check_version(cache, name, entry)  # A block of a complete file may fail its checksum.
        return fetch_range(start, end)

    file.cache = BlockFileCache(blocks, fetch_blocks)
    return compr[get_compression(name, cache.compression)](CompleteFile(file) if is_complete else file, mode="rb")


def _decompress_file(original: Method, cache: CachingFileSystem, path: str, mode: str = "rb", **kwargs: Any) -> Any:
    """original decompresses into the final name, and takes a partial file there for the whole."""
    name = cache._strip_protocol(path)
    eviction = FileNotFoundError(errno.ENOENT, f"no cached copy of path={name!r}", cache.storage[-1])
    if _opening_cache_ids.get().count(id(cache)) > MAX_ATTEMPT_COUNT:
        raise eviction
    if cache.compression and mode == "rb" and not cache._check_file(name):
        with (
            cache.fs.open(name) as compressed,
            compr[get_compression(name, cache.compression)](compressed, mode="rb") as source,
            open_output(cache._make_local_details(name)) as output,
        ):
            shutil.copyfileobj(source, output, cache.fs.blocksize)
        cache.save_cache()
        cache._cache_size = None
    token = _opening_cache_ids.set((*_opening_cache_ids.get(), id(cache)))
    try:
        return original(cache, path, mode, **kwargs)
    except TypeError as error:  # original uses the result of its second _check_file, which an eviction makes false.
        if mode != "rb":
            raise
        raise eviction from error
    finally:
        _opening_cache_ids.reset(token)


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
            if not has_target(cache):
                return original(cache, *args, **kwargs)
            return _retry_after_eviction(cache, lambda: guard(original, cache, *args, **kwargs))

        setattr(cache_type, name, dispatch_call)

    wrap_method(CachingFileSystem, "exists", _call_target)
    wrap_method(CachingFileSystem, "isfile", _call_target)
    wrap_method(CachingFileSystem, "cat", _read_files)
    wrap_method(WholeFileCacheFileSystem, "cat", _read_files)
    wrap_method(CachingFileSystem, "_open", _open_sparse_file)
    wrap_method(WholeFileCacheFileSystem, "_open", _decompress_file)
    wrap_method(SimpleCacheFileSystem, "_open", _decompress_file)
    wrap_method(WholeFileCacheFileSystem, "_make_local_details", _remove_outdated_file)
    wrap_method(WholeFileCacheFileSystem, "open_many", _call_original)
    for cache_type in (SimpleCacheFileSystem, WholeFileCacheFileSystem):
        if "cat_ranges" in vars(cache_type):
            wrap_method(cache_type, "cat_ranges", _read_ranges)
    wrap_method(CachingFileSystem, "cat_ranges", _read_ranges)
    wrap_method(CachingFileSystem, "get", _call_target)
