"""Support for fsspec's whole-file caches that have the option compression.

Such a cache calls _open, then writes its file under the final name, and keeps that file after a failed read.
"""

import shutil
import tempfile
from contextlib import ExitStack
from types import FrameType
from typing import IO

from fsspec.implementations.cached import WholeFileCacheFileSystem

from mirrormesh._file import ArchiveFile


def is_file_cache(caller: FrameType) -> bool:
    """Report whether caller is a method of a whole-file cache. No argument of _open identifies one."""
    if caller.f_globals.get("__name__") != WholeFileCacheFileSystem.__module__:
        return False
    return isinstance(caller.f_locals.get("self"), WholeFileCacheFileSystem)


def download_to_temporary_file(file: ArchiveFile) -> IO[bytes]:
    """Close file and return a copy of it, so that a download fails before the cache creates its file."""
    with file, ExitStack() as stack:
        copy = stack.enter_context(tempfile.TemporaryFile())
        shutil.copyfileobj(file, copy, 4 << 20)
        copy.seek(0)
        stack.pop_all()
        return copy
