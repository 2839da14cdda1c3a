"""The seekable file object of the file system."""

from collections.abc import Callable
from contextlib import closing
from typing import Any, cast

from fsspec.caching import MMapCache
from fsspec.spec import AbstractBufferedFile

from mirrormesh._block_cache import SparseFileCache
from mirrormesh._response import Response
from mirrormesh.errors import ArchiveError

# Each request costs the bridge's round trip. So one takes this part of the bytes read in sequence, if that is more.
BATCH_DIVISOR = 4
MAX_BATCH_BYTES = 2 << 20


class ArchiveFile(AbstractBufferedFile):
    """One version of a file. The bridge caches its bytes, and fetches ahead of sequential reads.

    fsspec's prefetching caches call _fetch_range from their own threads.
    """

    DEFAULT_BLOCK_SIZE = 64 << 10

    def __init__(self, request_range: Callable[[int, int], Response], *args: Any, **kwargs: Any) -> None:
        """request_range(offset, length) starts a read. The other arguments are fsspec's."""
        self._request_range = request_range
        # The start of the sequential reads, and the offset and bytes of their last batch. Threads replace it whole.
        self._batch = (0, 0, b"")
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

    def _fetch_range(self, start: int, end: int) -> bytes:
        end = min(end, self.size)
        run_start, batch_offset, batch = self._batch
        if not batch_offset <= start <= batch_offset + len(batch):
            run_start, batch_offset, batch = start, start, b""
        data = batch[start - batch_offset : max(start, end) - batch_offset]
        offset = start + len(data)
        if offset >= end:
            return data
        batch_end = min(offset + min((start - run_start) // BATCH_DIVISOR, MAX_BATCH_BYTES), self.size)
        batch = self._receive_range(offset, max(end, batch_end) - offset)
        self._batch = (run_start, offset, batch) if batch_end > end else (run_start, end, b"")
        return data + batch[: end - offset]

    def _receive_range(self, offset: int, length: int) -> bytes:
        with closing(self._request_range(offset, length)) as response:
            data = response.read_bytes()
        if len(data) < length:
            raise ArchiveError(f"path={self.path!r} ends before size={self.size}")
        return data
