"""A replacement for the sparse-file cache of ``blockcache::`` and ``cache_type="mmap"``."""

from fsspec.caching import MMapCache


class SparseFileCache(MMapCache):
    """Records a block only once it is written.

    MMapCache records it before its download, so another thread, or a read after a failure, gets zeros.
    """

    def __init__(self, original: MMapCache) -> None:
        """Share the file and the set of blocks of original."""
        self.__dict__.update(original.__dict__)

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
