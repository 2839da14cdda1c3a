"""The seekable file object of the file system."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, cast

from fsspec.caching import MMapCache
from fsspec.spec import AbstractBufferedFile

from mirrormesh._block_cache import SparseFileCache
from mirrormesh._response import Response
from mirrormesh.errors import ArchiveError

# A request asks for this multiple of the bytes read in sequence so far. A scan then needs few
# requests, and random access downloads little that it does not use.
READ_AHEAD_FACTOR = 16
# Downloading a file of this size takes less time than the round trip of one seek.
MAX_WHOLE_FILE_BYTES = 256 << 10


@dataclass
class _Download:
    """A sequence of adjacent reads. One thread at a time owns it."""

    start_offset: int
    next_offset: int
    response: Response | None = None

    def cancel(self) -> None:
        if self.response is not None:
            self.response.close()


class ArchiveFile(AbstractBufferedFile):
    """One version of a file. Sequential reads share a download that runs ahead of them.

    fsspec's prefetching caches call _fetch_range from their own threads.
    """

    DEFAULT_BLOCK_SIZE = 64 << 10

    def __init__(self, request_range: Callable[[int, int], Response], *args: Any, **kwargs: Any) -> None:
        """request_range(offset, length) starts a download. The other arguments are fsspec's."""
        self._request_range = request_range
        # list.pop is atomic and transfers ownership. A lock could stay held after a fork or an interrupt.
        self._idle_downloads: list[_Download] = []
        self._content: bytes | None = None
        super().__init__(*args, **kwargs)

    @property
    def cache(self) -> Any:
        """The cache of reads, which ``blockcache::`` assigns after the file is opened."""
        return self._read_cache

    @cache.setter
    def cache(self, cache: Any) -> None:
        self._read_cache = SparseFileCache(cache) if type(cache) is MMapCache else cache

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
        super().close()
        self._cancel_downloads(kept_count=0)

    def _cancel_downloads(self, kept_count: int) -> None:
        with suppress(IndexError):
            while len(self._idle_downloads) > kept_count:
                self._idle_downloads.pop(0).cancel()

    def _take_download(self, offset: int) -> _Download:
        with suppress(IndexError):
            download = self._idle_downloads.pop()
            if download.next_offset == offset:
                return download
            download.cancel()
        return _Download(offset, offset)

    def _fetch_range(self, start: int, end: int) -> bytes:
        if self.size > MAX_WHOLE_FILE_BYTES:
            return self._download_range(start, end)
        if self._content is None:
            self._content = self._download_range(0, self.size)
        return self._content[start:end]

    def _download_range(self, start: int, end: int) -> bytes:
        download, parts = self._take_download(start), []
        try:
            while (length := min(end, self.size) - download.next_offset) > 0:
                if download.response is None or not download.response.has_data():
                    read_ahead_bytes = READ_AHEAD_FACTOR * (download.next_offset - download.start_offset)
                    download.response = self._request_range(download.next_offset, max(length, read_ahead_bytes))
                parts.append(download.response.read_bytes(length))
                if not parts[-1]:
                    raise ArchiveError(f"path={self.path!r} ends before size={self.size}")
                download.next_offset += len(parts[-1])
        except BaseException:
            download.cancel()  # After an interrupt, the position in the response is unknown.
            raise
        self._idle_downloads.append(download)
        self._cancel_downloads(kept_count=0 if self.closed else 1)
        return b"".join(parts)
