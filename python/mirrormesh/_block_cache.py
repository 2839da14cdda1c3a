"""A replacement for the sparse-file cache of ``blockcache::`` and ``cache_type="mmap"``."""

import errno
import mmap
import os
import sys
import tempfile
import weakref
import zlib
from collections.abc import Callable, Iterable
from typing import IO, Any

from fsspec.caching import BaseCache, MMapCache

CHECKSUM_BYTES = 4


class FileBytes:
    """The slices of a file, like those of a mapping. A full volume raises OSError, where a mapping gets SIGBUS."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = os.dup(descriptor)
        finalizer: Any = weakref.finalize(self, os.close, self._descriptor)
        finalizer.atexit = False  # An exit handler may still read.

    def __getitem__(self, span: slice) -> bytes:
        parts, offset = [], span.start
        while offset < span.stop:
            part = os.pread(self._descriptor, span.stop - offset, offset)
            if not part:
                raise OSError(errno.EIO, f"the cache's file ends at offset={offset}, before end={span.stop}")
            parts.append(part)
            offset += len(part)
        return b"".join(parts)

    def __setitem__(self, span: slice, data: bytes) -> None:
        if len(data) != span.stop - span.start:
            raise IndexError(f"length={len(data)} differs from that of {span}")
        remaining = memoryview(data)
        while remaining:
            remaining = remaining[os.pwrite(self._descriptor, remaining, span.stop - len(remaining)) :]


def _open_bytes(file: IO[bytes], length: int) -> FileBytes | mmap.mmap:
    """Extend file to length, and return its bytes. Changes to a read-only file stay in memory."""
    if file.seek(0, os.SEEK_END) < length:
        file.truncate(length)
    if sys.platform != "win32" and file.writable():  # Windows has no pread, and truncate allocates the space there.
        return FileBytes(file.fileno())
    return mmap.mmap(file.fileno(), length, access=mmap.ACCESS_WRITE if file.writable() else mmap.ACCESS_COPY)


def _open_or_create(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_CREAT, 0o666)


class SparseFileCache(MMapCache):
    """Records a block only once it is written.

    MMapCache records it before its download, so another thread, or a read after a failure, gets zeros.
    """

    def __init__(self, original: MMapCache) -> None:
        """Share the file and the set of blocks of original, unless that file is temporary."""
        self.__dict__.update(original.__dict__)
        self.cache = self._makefile()

    def _makefile(self) -> FileBytes | mmap.mmap:
        if self.location is None or not os.path.exists(self.location):
            self.blocks: Any = set()
        with (
            tempfile.TemporaryFile() if self.location is None else open(self.location, "r+b", opener=_open_or_create)
        ) as file:
            return _open_bytes(file, max(1, self.size))

    def _fetch(self, start: int | None, end: int | None) -> bytes:
        start, end = start or 0, self.size if end is None else min(end, self.size)
        if start >= end:
            return b""
        indexes = range(start // self.blocksize, (end - 1) // self.blocksize + 1)
        if missing := [index for index in indexes if index not in self.blocks]:
            offset, limit = missing[0] * self.blocksize, min((missing[-1] + 1) * self.blocksize, self.size)
            self.cache[offset:limit] = self.fetcher(offset, limit)
            self.blocks.update(missing)
        return bytes(self.cache[start:end])


class BlockFile:
    """A sparse file of size bytes, followed by a checksum of each block that is present.

    The file is its own index, so any process may fill or delete it at any time. Its path must identify its content.
    """

    def __init__(self, path: str, size: int, block_size: int) -> None:
        self.size, self.block_size = size, block_size
        self._block_count = -(-size // block_size)
        self._verified_indexes: set[int] = set()
        length = max(1, size + CHECKSUM_BYTES * self._block_count)
        is_read_only = os.access(path, os.R_OK) and not os.access(path, os.W_OK)
        with open(path, "rb") if is_read_only else open(path, "r+b", opener=_open_or_create) as file:
            self.mapping = _open_bytes(file, length)

    def _locate_checksum(self, index: int) -> slice:
        return slice(self.size + CHECKSUM_BYTES * index, self.size + CHECKSUM_BYTES * (index + 1))

    def _compute_checksum(self, index: int) -> bytes:
        block = self.mapping[index * self.block_size : min((index + 1) * self.block_size, self.size)]
        return (zlib.crc32(block) or 1).to_bytes(CHECKSUM_BYTES, "big")  # 0 marks an absent block.

    def __contains__(self, index: int) -> bool:
        if index not in self._verified_indexes:
            checksum = self.mapping[self._locate_checksum(index)]
            if not any(checksum) or checksum != self._compute_checksum(index):
                return False
            self._verified_indexes.add(index)
        return True

    def update(self, indexes: Iterable[int]) -> None:
        """Record written blocks. With __contains__, this is what SparseFileCache needs of a set."""
        for index in indexes:
            self.mapping[self._locate_checksum(index)] = self._compute_checksum(index)
            self._verified_indexes.add(index)

    def is_complete(self) -> bool:
        checksums = self.mapping[self.size : self.size + CHECKSUM_BYTES * self._block_count]
        return all(any(checksums[start : start + CHECKSUM_BYTES]) for start in range(0, len(checksums), CHECKSUM_BYTES))


class BlockFileCache(SparseFileCache):
    """The read cache of a file that ``blockcache::`` has opened."""

    def __init__(self, blocks: BlockFile, fetcher: Callable[[int, int], bytes]) -> None:
        BaseCache.__init__(self, blocks.block_size, fetcher, blocks.size)
        self.blocks, self.cache = blocks, blocks.mapping
