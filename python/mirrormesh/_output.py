"""Local files that have either their earlier content or all of the new one."""

import os
import secrets
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import BinaryIO


@contextmanager
def open_output(path: str | os.PathLike[str]) -> Iterator[BinaryIO]:
    """Replace the file that path resolves to, unless the block raises. A pipe or a device is written directly."""
    if os.path.exists(path) and not os.path.isfile(path):
        with open(path, "wb") as output:
            yield output
        return
    target = os.path.realpath(path)
    os.makedirs(os.path.dirname(target), exist_ok=True)
    temporary_path = os.path.join(os.path.dirname(target), f".mirrormesh-{secrets.token_hex(8)}.part")
    try:
        with open(temporary_path, "xb") as output:
            with suppress(FileNotFoundError):
                shutil.copymode(target, temporary_path)
            yield output
            output.flush()
            os.fsync(output.fileno())
        os.replace(temporary_path, target)
    finally:
        with suppress(FileNotFoundError):
            os.remove(temporary_path)
