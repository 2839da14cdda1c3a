"""Local files that have either their earlier content or all of the new one."""

import filecmp
import os
import secrets
import shutil
import stat
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import BinaryIO


@contextmanager
def open_output(path: str | os.PathLike[str]) -> Iterator[BinaryIO]:
    """Give path the bytes that the block writes, unless it raises. A pipe or a device is written directly."""
    if _needs_direct_write(path):
        with open(path, "wb", opener=_open_existing) as output:
            try:
                yield output
            except BaseException:
                with suppress(OSError):
                    output.truncate(0)  # Restores an empty file, such as a caller's temporary one.
                raise
        return
    target = os.path.realpath(path)
    directory = os.path.dirname(target)
    if not os.path.exists(path):
        os.makedirs(directory, exist_ok=True)
    elif not os.access(directory, os.W_OK):
        directory = tempfile.gettempdir()
    temporary_path = os.path.join(directory, f".mirrormesh-{secrets.token_hex(8)}.part")
    try:
        with open(temporary_path, "xb") as output:
            yield output
            output.flush()
            os.fsync(output.fileno())
        if not os.path.exists(path):
            os.replace(temporary_path, target)
        elif directory == os.path.dirname(target) and not _is_shared(path):
            shutil.copymode(path, temporary_path)
            os.replace(temporary_path, target)
        elif not filecmp.cmp(temporary_path, path, shallow=False):
            _copy_in_place(temporary_path, path)
    finally:
        with suppress(FileNotFoundError):
            os.remove(temporary_path)


def _needs_direct_write(path: str | os.PathLike[str]) -> bool:
    """Report whether path is an empty or a special file, from one stat call: an eviction may delete it at any time."""
    try:
        status = os.stat(path)
    except OSError:
        return False
    return not stat.S_ISREG(status.st_mode) or status.st_size == 0


def _open_existing(path: str, flags: int) -> int:
    return os.open(path, flags & ~os.O_CREAT)


def _is_shared(path: str | os.PathLike[str]) -> bool:
    """Report whether a rename would hide new content from a hard link, or from a descriptor of this process."""
    status = os.stat(path)
    if status.st_nlink > 1 or not os.path.isdir("/dev/fd"):
        return True
    for descriptor in os.listdir("/dev/fd"):
        with suppress(OSError):  # The listing's own descriptor is closed.
            if os.path.samestat(status, os.fstat(int(descriptor))):
                return True
    return False


def _copy_in_place(source_path: str, path: str | os.PathLike[str]) -> None:
    output = open(path, "wb", opener=_open_existing)  # noqa: SIM115 - A failure to open it leaves the file unchanged.
    try:
        with output, open(source_path, "rb") as source:
            shutil.copyfileobj(source, output)
    except BaseException:
        with suppress(OSError):
            if os.path.exists(target := os.path.realpath(path)):
                os.replace(source_path, target)  # A cache would take the part for the whole file.
        raise
