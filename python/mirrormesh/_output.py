"""Local files that have either their earlier content or all of the new one."""

import filecmp
import os
import secrets
import shutil
import stat
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import BinaryIO

if sys.platform != "win32":
    import fcntl


@contextmanager
def open_output(path: str | os.PathLike[str]) -> Iterator[BinaryIO]:
    """Give path the bytes that the block writes, unless it raises. A pipe or a device is written directly."""
    if _needs_direct_write(path):
        with _substitute_file(path, None) as inode_path, open(inode_path, "wb", opener=_open_existing) as output:
            try:
                yield output
                output.flush()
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
    temporary_path = _generate_partial_path(directory)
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
        _remove_if_present(temporary_path)


def _generate_partial_path(directory: str) -> str:
    return os.path.join(directory, f".mirrormesh-{secrets.token_hex(8)}.part")


def _remove_if_present(path: str) -> None:
    with suppress(FileNotFoundError):
        os.remove(path)


def _can_substitute(target: str) -> bool:
    """Report whether target is a regular file whose names this process can remove, if it can create them."""
    if sys.platform == "win32":  # An open file cannot be renamed.
        return False
    status = os.stat(target)
    is_sticky = os.stat(os.path.dirname(target)).st_mode & stat.S_ISVTX
    return stat.S_ISREG(status.st_mode) and (not is_sticky or os.geteuid() in (0, status.st_uid))


def _has_exclusive_lock(target: str) -> bool:
    """Report whether any descriptor holds flock(LOCK_EX) on target. A substitute would not share that lock."""
    if sys.platform != "win32":
        with suppress(OSError), open(target, "rb") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
            fcntl.flock(file, fcntl.LOCK_UN)  # After a concurrent fork, close would not release it.
    return False


@contextmanager
def _substitute_file(path: str | os.PathLike[str], substitute_path: str | None) -> Iterator[str | os.PathLike[str]]:
    """Yield a temporary name of the inode at path, or path itself if it is locked or the directory allows none.

    Meanwhile path names the file at substitute_path, or else an empty file. Only the former stays after an exception.
    """
    target = os.path.realpath(path)
    link_path, empty_path = (_generate_partial_path(os.path.dirname(target)) for _ in range(2))
    is_substituted = False
    with ExitStack() as cleanup:
        with suppress(OSError):
            if _can_substitute(target) and os.access(target, os.W_OK) and not _has_exclusive_lock(target):
                os.link(target, link_path)
                cleanup.callback(_remove_if_present, link_path)
                if substitute_path is None:
                    cleanup.callback(_remove_if_present, empty_path)
                    open(empty_path, "xb").close()
                shutil.copymode(link_path, substitute_path or empty_path)
                os.replace(substitute_path or empty_path, target)
                is_substituted = True
        if not is_substituted:
            yield path
            return
        try:
            yield link_path
        except BaseException:
            if substitute_path is None and os.path.getsize(link_path) == 0:
                os.replace(link_path, target)
            raise
        with open(link_path, "ab", opener=_open_existing) as written:
            os.fsync(written.fileno())
        os.replace(link_path, target)


def _needs_direct_write(path: str | os.PathLike[str]) -> bool:
    """Report whether path is a special file, or an empty one without another hard link or an exclusive lock.

    It makes one stat call, since an eviction may delete path at any time.
    """
    try:
        status = os.stat(path)
    except OSError:
        return False
    if not stat.S_ISREG(status.st_mode):
        return True
    return status.st_size == 0 and status.st_nlink <= 1 and not _has_exclusive_lock(os.fspath(path))


def _open_existing(path: str, flags: int) -> int:
    return os.open(path, flags & ~os.O_CREAT)


def _is_shared(path: str | os.PathLike[str]) -> bool:
    """Report whether a rename would hide new content from a hard link, a lock's holder or an own descriptor."""
    status = os.stat(path)
    if status.st_nlink > 1 or not os.path.isdir("/dev/fd") or _has_exclusive_lock(os.fspath(path)):
        return True
    for descriptor in os.listdir("/dev/fd"):
        with suppress(OSError):  # The listing's own descriptor is closed.
            if os.path.samestat(status, os.fstat(int(descriptor))):
                return True
    return False


def _copy_in_place(source_path: str, path: str | os.PathLike[str]) -> None:
    with open(source_path, "rb") as source, _substitute_file(path, source_path) as inode_path:
        output = open(inode_path, "wb", opener=_open_existing)  # noqa: SIM115 - A failure here changes no byte.
        try:
            with output:
                shutil.copyfileobj(source, output)
        except BaseException:
            with suppress(OSError):
                if os.path.exists(target := os.path.realpath(path)):
                    os.replace(source_path, target)  # A cache would take the part for the whole file.
            raise
