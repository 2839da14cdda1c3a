"""Local files that have either their earlier content or all of the new one."""

import os
import secrets
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import BinaryIO


@contextmanager
def open_output(path: str | os.PathLike[str]) -> Iterator[BinaryIO]:
    """Write a new file atomically. Write an existing one in place, once the block has ended without an exception."""
    if os.path.exists(path) and not os.path.isfile(path):  # A pipe or a device.
        with open(path, "wb") as output:
            yield output
        return
    # Renaming over an existing file would hide the data from descriptors and links that refer to it.
    is_existing = os.path.exists(path)
    target = os.path.realpath(path)
    directory = os.path.dirname(target)
    if not is_existing:
        os.makedirs(directory, exist_ok=True)
    elif not os.access(directory, os.W_OK):
        directory = tempfile.gettempdir()
    temporary_path = os.path.join(directory, f".mirrormesh-{secrets.token_hex(8)}.part")
    try:
        with open(temporary_path, "xb") as output:
            yield output
            output.flush()
            os.fsync(output.fileno())
        if is_existing:
            _copy_in_place(temporary_path, path)
        else:
            os.replace(temporary_path, target)
    finally:
        with suppress(FileNotFoundError):
            os.remove(temporary_path)


def _copy_in_place(source_path: str, path: str | os.PathLike[str]) -> None:
    with open(source_path, "rb") as source, open(path, "wb") as output:
        try:
            shutil.copyfileobj(source, output)
            output.flush()
        except BaseException:
            if not os.path.islink(path):
                with suppress(OSError):
                    os.remove(path)  # A cache would take the part for the whole file.
            raise
