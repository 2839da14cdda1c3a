"""The seekable file object of the file system."""

from collections.abc import Callable
from functools import cached_property
from typing import Any, cast

from fsspec.spec import AbstractBufferedFile

from mirrormesh._response import Response
from mirrormesh.errors import ArchiveError

# A request asks for this multiple of the bytes read in sequence so far. A scan then needs few
# requests, and random access downloads little that it does not use.
READ_AHEAD_FACTOR = 16
# Downloading a file of this size takes less time than the round trip of one seek.
MAX_WHOLE_FILE_BYTES = 256 << 10


class ArchiveFile(AbstractBufferedFile):
    """One version of a file. Sequential reads share a download that runs ahead of them."""

    DEFAULT_BLOCK_SIZE = 64 << 10

    def __init__(self, request_range: Callable[[int, int], Response], *args: Any, **kwargs: Any) -> None:
        """request_range(offset, length) starts a download. The other arguments are fsspec's."""
        self._request_range = request_range
        self._response: Response | None = None
        self._sequence_start = 0
        self._next_offset = 0
        super().__init__(*args, **kwargs)

    def read(self, length: int | None = -1) -> bytes:
        """Return length bytes, or fewer at the end of the file. A negative length selects all."""
        length = self.size - self.tell() if length is None or length < 0 else int(length)
        if self.closed or length <= self.blocksize or self.cache.name != "readahead":
            return cast(bytes, super().read(length))
        data = self._fetch_range(self.tell(), self.tell() + length)  # The cache would copy it twice.
        self.seek(len(data), 1)
        return data

    def close(self) -> None:
        """Close the file and cancel its download."""
        self._cancel_download()
        super().close()

    def _cancel_download(self) -> None:
        if self._response is not None:
            self._response.close()

    @cached_property
    def _content(self) -> bytes:
        return self._download_range(0, self.size)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._content[start:end] if self.size <= MAX_WHOLE_FILE_BYTES else self._download_range(start, end)

    def _download_range(self, start: int, end: int) -> bytes:
        if start != self._next_offset:
            self._cancel_download()
            self._sequence_start = self._next_offset = start
        parts = []
        try:
            while (length := min(end, self.size) - self._next_offset) > 0:
                if self._response is None or not self._response.has_data():
                    read_ahead_bytes = READ_AHEAD_FACTOR * (self._next_offset - self._sequence_start)
                    self._response = self._request_range(self._next_offset, max(length, read_ahead_bytes))
                parts.append(self._response.read_bytes(length))
                if not parts[-1]:
                    raise ArchiveError(f"path={self.path!r} ends before size={self.size}")
                self._next_offset += len(parts[-1])
        except BaseException:
            self._cancel_download()  # After an interrupt, the position in the response is unknown.
            raise
        return b"".join(parts)
