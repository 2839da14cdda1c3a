"""Local files whose names have either their earlier content or all of the new one.

No portable call fills an inode atomically. A download is therefore renamed into place, or written to an inode
while that has only a temporary name.
"""

import errno
import filecmp
import os
import secrets
import shutil
import stat
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import BinaryIO

if sys.platform != "win32":
    import fcntl


@contextmanager
def open_output(path: str | os.PathLike[str]) -> Iterator[BinaryIO]:
    """Give path the bytes that the block writes, unless it raises. Its other hard links keep their content.

    A pipe, a device or a file without a name is written directly. A locked file raises BlockingIOError.
    """
    status = _stat_if_present(path)
    if status and (not stat.S_ISREG(status.st_mode) or status.st_nlink == 0):
        with _overwrite_inode(path) as output:
            yield output
        return
    target = os.path.realpath(path)
    _refuse_locked_file(target)
    os.makedirs(os.path.dirname(target), exist_ok=True)
    with ExitStack() as cleanup:
        download_path, inode_path = (_generate_partial_path(target, cleanup) for _ in range(2))
        download = cleanup.enter_context(open(download_path, "xb"))
        # An empty file is usually a caller's temporary one, which any process may have open.
        if status and (status.st_size, status.st_nlink) == (0, 1) and _link_inode(target, inode_path):
            _rename_over(download_path, target)
            try:
                with _overwrite_inode(inode_path) as output:
                    yield output
            except BaseException:
                if os.path.getsize(inode_path) == 0:
                    os.replace(inode_path, target)
                raise
            os.replace(inode_path, target)
            return
        with download:
            yield download
            download.flush()
            os.fsync(download.fileno())
        _refuse_locked_file(target)
        if not _needs_same_inode(target):
            _rename_over(download_path, target)
        elif not filecmp.cmp(download_path, target, shallow=False):
            _copy_into_inode(download_path, target, inode_path)


def _stat_if_present(path: str | os.PathLike[str]) -> os.stat_result | None:
    """An eviction from a cache may delete path at any time."""
    try:
        return os.stat(path)
    except FileNotFoundError:
        return None


def _generate_partial_path(target: str, cleanup: ExitStack) -> str:
    def remove_if_present() -> None:
        with suppress(FileNotFoundError):
            os.remove(path)

    path = os.path.join(os.path.dirname(target), f".mirrormesh-{secrets.token_hex(8)}.part")
    cleanup.callback(remove_if_present)
    return path


def _refuse_locked_file(target: str) -> None:
    """A rename would end the protection of flock(LOCK_EX), and a write could leave a prefix under that name."""
    if sys.platform == "win32":
        return
    try:
        with open(target, "rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            fcntl.flock(file, fcntl.LOCK_UN)  # After a concurrent fork, close would not release it.
    except BlockingIOError:
        message = "cannot replace a file with an exclusive flock; lock a separate file"
        raise BlockingIOError(errno.EWOULDBLOCK, message, target) from None
    except OSError:
        pass  # The file is absent or unreadable, or its file system has no locks.


def _needs_same_inode(target: str) -> bool:
    """Report whether target is the only name of a file that this process has open."""
    status = _stat_if_present(target)
    if status and status.st_nlink == 1 and os.path.isdir("/dev/fd"):
        for descriptor in os.listdir("/dev/fd"):
            with suppress(OSError):  # The listing's own descriptor is closed.
                if os.path.samestat(status, os.fstat(int(descriptor))):
                    return True
    return False


def _link_inode(target: str, inode_path: str) -> bool:
    """Give target the second name inode_path, if this process can write it and remove both names."""
    if sys.platform != "win32":  # An open file cannot be renamed.
        with suppress(OSError):
            is_sticky = os.stat(os.path.dirname(target)).st_mode & stat.S_ISVTX
            if os.access(target, os.W_OK) and (not is_sticky or os.geteuid() in (0, os.stat(target).st_uid)):
                os.link(target, inode_path)
                return True
    return False


def _rename_over(source_path: str, target: str) -> None:
    with suppress(FileNotFoundError):
        shutil.copymode(target, source_path)
    os.replace(source_path, target)


@contextmanager
def _overwrite_inode(path: str | os.PathLike[str]) -> Iterator[BinaryIO]:
    """Yield the emptied file at path, and empty it again after an exception."""
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags & ~os.O_CREAT)) as output:
        is_regular = stat.S_ISREG(os.fstat(output.fileno()).st_mode)
        try:
            yield output
            output.flush()
            if is_regular:
                os.fsync(output.fileno())
        except BaseException:
            with suppress(OSError):
                output.close()  # The buffer must not be written after the truncation.
            if is_regular:
                os.truncate(path, 0)
            raise


def _copy_into_inode(download_path: str, target: str, inode_path: str) -> None:
    """Let the descriptors of target read the download. Meanwhile, and after a failure, target names the download."""
    if not _link_inode(target, inode_path):
        raise OSError(errno.EBUSY, "cannot replace an open file that allows no hard link; close it first", target)
    with open(download_path, "rb") as source:
        _rename_over(download_path, target)
        with _overwrite_inode(inode_path) as output:
            shutil.copyfileobj(source, output)
    os.replace(inode_path, target)
