"""The file object of a file that ``blockcache::`` holds completely."""

import io
import shutil
import tempfile
from contextlib import ExitStack
from typing import Any, cast

from fsspec.spec import AbstractBufferedFile


class _RawFile(io.RawIOBase):
    """Reads source, or after a call of fileno a temporary copy of it: the cache's own file ends with checksums."""

    def __init__(self, source: Any) -> None:
        self._source = source
        self._is_copied = False

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return int(self._source.readinto(buffer))

    def readall(self) -> bytes:
        return cast(bytes, self._source.read())

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return int(self._source.seek(offset, whence))

    def fileno(self) -> int:
        if not self._is_copied:
            self._switch_to_copy()
        return int(self._source.fileno())

    def _switch_to_copy(self) -> None:
        offset = self._source.tell()
        with ExitStack() as rollback:
            copy = rollback.enter_context(tempfile.TemporaryFile(buffering=0))
            rollback.callback(self._source.seek, offset)
            self._source.seek(0)
            with open(copy.fileno(), "wb", closefd=False) as output:
                shutil.copyfileobj(self._source, output)
            copy.seek(offset)
            rollback.pop_all()
        self._source.close()
        self._source, self._is_copied = copy, True

    def close(self) -> None:
        self._source.close()
        super().close()


class CompleteFile(io.BufferedReader):
    """A buffered reader with a descriptor, like the local file that fsspec returns, and with source's attributes."""

    def __init__(self, source: Any) -> None:
        self._source = source
        super().__init__(_RawFile(source))

    @property
    def loc(self) -> int:
        return self.tell()  # The offset of source is at the end of the buffer.

    def readuntil(self, char: bytes = b"\n", blocks: int | None = None) -> bytes:
        return cast(bytes, AbstractBufferedFile.readuntil(self, char, blocks))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._source, name)
