"""Saves many files through the bridge, which has the code of ``mirrormesh get -r``."""

import os
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from typing import Any

from fsspec import AbstractFileSystem

from mirrormesh._response import SAVED_RECORD, Response

MAX_CONCURRENT_REPLACEMENT_COUNT = 32


class _Planner:
    """A file system whose get_file only records its arguments."""

    def __init__(self, fs: AbstractFileSystem) -> None:
        self._fs = fs
        self.pairs: list[tuple[str, Any]] = []

    def __getattr__(self, name: str) -> Any:
        return getattr(self._fs, name)

    def expand_path(self, *args: Any, **kwargs: Any) -> list[str]:
        """fsspec finds a parent by its slash. Without one, it would drop the name of a top-level path."""
        return ["/" + path for path in self._fs.expand_path(*args, **kwargs)]

    def get_file(self, rpath: str, lpath: Any, **kwargs: Any) -> None:
        self.pairs.append((self._fs._strip_protocol(rpath), lpath))


def plan_downloads(fs: AbstractFileSystem, rpath: Any, lpath: Any, **kwargs: Any) -> list[tuple[str, Any]]:
    """Return each path and destination that fsspec's get would pass to get_file."""
    planner = _Planner(fs)
    AbstractFileSystem.get(planner, rpath, lpath, **kwargs)
    return planner.pairs


def make_absolute(path: str | os.PathLike[str]) -> str:
    """Like os.path.abspath, but follow a link before the ".." after it, as the system does."""
    absolute = os.path.join(os.getcwd(), path) if not os.path.isabs(path) else os.fspath(path)
    parent, separator, rest = (absolute + "/").rpartition("/../")
    if not separator or os.name == "nt":
        return os.path.abspath(absolute)
    return os.path.normpath(os.path.join(os.path.realpath(parent + separator), "./" + rest))


def encode_destination(destination: Any) -> str | None:
    """Return the absolute path of destination, or None if it is a file object or not UTF-8."""
    if not isinstance(destination, str | os.PathLike):
        return None
    path = make_absolute(destination)
    return path if path.encode(errors="replace") == os.fsencode(path) else None


def finish_downloads(response: Response, save_file: Callable[[str, str], None], on_saved: Callable[[], None]) -> None:
    """Call save_file concurrently for each file that the bridge declines, and on_saved after every file."""
    pending: list[Future[None]] = []

    def wait_for_oldest() -> None:
        pending.pop(0).result()
        on_saved()

    with ThreadPoolExecutor(MAX_CONCURRENT_REPLACEMENT_COUNT) as executor, closing(response):
        for kind, _, payload in response.iterate_path_records():
            if kind == SAVED_RECORD:
                on_saved()
                continue
            if len(pending) == MAX_CONCURRENT_REPLACEMENT_COUNT:
                wait_for_oldest()
            pending.append(executor.submit(save_file, *payload.decode().split("\0")))
        while pending:
            wait_for_oldest()
