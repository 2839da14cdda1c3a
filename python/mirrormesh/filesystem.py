"""The read-only fsspec file system of ``mirrormesh://PATH``."""

import errno
import operator
import os
import posixpath
import sys
import warnings
from contextlib import closing, suppress
from datetime import datetime, timedelta, timezone
from functools import partial
from glob import escape, has_magic
from typing import Any, NoReturn

from fsspec import AbstractFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.utils import isfilelike, tokenize

from mirrormesh._bridge import Session, reraise_callers_timeout
from mirrormesh._cache_guards import install_cache_guards
from mirrormesh._chained_url import get_chained_options
from mirrormesh._file import ArchiveFile
from mirrormesh._get import encode_destination, finish_downloads, make_absolute, plan_downloads
from mirrormesh._output import open_output
from mirrormesh._response import ABSENCE_RECORD, PATH_RECORD, Response
from mirrormesh._xarray_guard import install_xarray_guard
from mirrormesh.errors import RetiredError

MAX_CACHED_ENTRY_COUNT = 50_000
STORAGE_OPTIONS = ("archive", "epoch", "server", "tag")
# fsspec and its callers pass these to any file system.
FSSPEC_OPTIONS = {"asynchronous", "listings_expiry_time", "loop", "max_paths", "use_listings_cache"}

Entry = dict[str, Any]
Offsets = list[int | None] | int | None


def _convert_offsets(offsets: Offsets, path_count: int) -> list[int | None]:
    """Return one offset for each path. JSON cannot encode NumPy's integers."""
    offsets = offsets if isinstance(offsets, list) else [offsets] * path_count
    return [None if offset is None else operator.index(offset) for offset in offsets]


def _receive_ranges(response: Response, paths: list[str], on_error: str) -> list[bytes | FileNotFoundError]:
    """Return the result for each of paths, to which the response for a directory appends its files."""
    parts: list[list[bytes]] = [[] for _ in paths]
    absences: dict[int, FileNotFoundError] = {}
    with closing(response):
        for kind, index, payload in response.iterate_path_records():
            if kind == PATH_RECORD:
                paths.append(payload.decode())
                parts.append([])
            elif kind != ABSENCE_RECORD:
                parts[index].append(payload)
            else:
                absences[index] = FileNotFoundError(payload.decode())
                if on_error == "raise":
                    raise absences[index]
    parts.reverse()  # Each list is freed once it is joined.
    contents = [b"".join(parts.pop()) for _ in paths]
    return [absences.get(index, content) for index, content in enumerate(contents)]


class _DefaultSelection(dict[str, Any]):
    """fsspec rejects an option from a URL that differs from the caller's. This one yields to the caller's."""

    def __ne__(self, other: object) -> bool:
        return False


def _find_tag_epoch(session: Session, tag: str) -> int:
    directory, _, name = tag.rpartition("/")
    if not name:
        raise ValueError(f"tag={tag!r} must be DIRECTORY/NAME")
    with closing(session.send_request(operation="find_tag", path=directory.lstrip("/"), tag=name)) as response:
        [tagged] = response.read_records()
    return int(tagged["epoch"])


class MirrorMeshFileSystem(AbstractFileSystem):
    """One epoch of an archive. Copies of it, in any process, read the same epoch.

    archive is the path of the archive file, by default $MIRRORMESH_ARCHIVE. epoch is by default
    the newest one at construction, or that of tag, which is DIRECTORY/NAME.
    server is the URL of the first server to contact.
    _selection is internal: it receives the archive ID and the epoch, and supplies them to copies.
    """

    protocol = "mirrormesh"
    cachable = False  # A cached instance would hide every later publish from its thread.

    def __init__(
        self,
        archive: str | os.PathLike[str] | None = None,
        epoch: int | None = None,
        server: str | None = None,
        _selection: dict[str, Any] | None = None,
        tag: str | None = None,
        **kwargs: Any,
    ) -> None:
        if unknown_names := sorted(kwargs.keys() - FSSPEC_OPTIONS):
            raise ValueError(f"unknown storage options {unknown_names}; expected any of {list(STORAGE_OPTIONS)}")
        super().__init__(**kwargs)
        install_xarray_guard(self.protocol)
        archive = archive or os.environ.get("MIRRORMESH_ARCHIVE")
        if not archive:
            raise ValueError("no archive file: pass the storage option archive=FILE or set MIRRORMESH_ARCHIVE")
        self._archive = make_absolute(os.path.expanduser(archive))
        self._server = server or ""
        self._flags = (f"--archive={self._archive}", f"--server={self._server}")
        self._entries: dict[str, Entry] = {}  # An epoch never changes, so no entry expires.
        selection = {} if _selection is None else _selection
        self._session = Session(self._flags, selection.get("archive_id"))
        self._is_unconfirmed = bool(selection.get("unconfirmed"))  # If set, a missing path is "unavailable".
        if tag is not None and epoch is not None:
            raise ValueError(f"tag={tag!r} and epoch={epoch} both name a version; pass only one")
        epoch = selection.get("epoch") if epoch is None else epoch
        if tag is not None and epoch is None:
            epoch = _find_tag_epoch(self._session, tag)
        self._epoch = self._find_newest_epoch() if epoch is None else int(epoch)
        if self._epoch < 1:
            raise ValueError(f"epoch={self._epoch} must be at least 1")
        if not selection:
            selection.update(archive_id=self._session.archive_id, epoch=self._epoch, unconfirmed=self._is_unconfirmed)

    @property
    def epoch(self) -> int:
        """The epoch that every read and listing uses."""
        return self._epoch

    # fsspec assigns the constructor's arguments to these attributes, and builds pickles, JSON and
    # Dask tokens from them. They must name the selected epoch instead.
    storage_args = property(lambda self: (), lambda self, _: None)
    storage_options = property(
        lambda self: {
            "archive": self._archive,
            "epoch": self._epoch,
            "server": self._server,
            "_selection": {"archive_id": self._session.archive_id, "unconfirmed": self._is_unconfirmed},
        },
        lambda self, _: None,
    )
    _fs_token = property(lambda self: tokenize(type(self), self.storage_options))

    @classmethod
    def _get_kwargs_from_urls(cls, path: str) -> dict[str, Any]:
        """The outer file system of a chained URL keeps this dictionary, and serializes it after __init__ filled it.

        fsspec reuses an outer file system that has equal options, so those of a chained URL name the epoch at once.
        """
        selection = _DefaultSelection()
        options = get_chained_options(sys._getframe(1), cls.protocol, STORAGE_OPTIONS)
        if options is not None and "_selection" not in options:
            cls(**options, _selection=selection)
        return {**(options or {}), "_selection": selection}

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        stripped = super()._strip_protocol(path)
        return stripped if isinstance(stripped, list) else stripped.lstrip("/")

    def _find_newest_epoch(self) -> int:
        with closing(self._session.send_request(operation="refresh")) as response:
            [newest] = response.read_records()
        self._is_unconfirmed = newest.get("unconfirmed", False)
        if self._is_unconfirmed:
            self._session.warn_unconfirmed(f"epoch {newest['epoch']}")
        elif newest["stale"]:
            message = f"the newest epoch found, {newest['epoch']}, is from {newest['time']}; run 'mirrormesh status'"
            warnings.warn(message, stacklevel=4)
        return int(newest["epoch"])

    def _send_request(self, operation: str, path: str, offset: int = 0, length: int = 0, **lists: Any) -> Response:
        return self._session.send_request(
            operation=operation,
            epoch=self._epoch,
            unconfirmed=self._is_unconfirmed,
            path=self._strip_protocol(path),
            offset=operator.index(offset),  # JSON cannot encode NumPy's integers.
            length=operator.index(length),
            **lists,
        )

    def _fetch_entries(self, operation: str, path: str) -> list[Entry]:
        with closing(self._send_request(operation, path)) as response:
            entries = response.read_records()
        for entry in entries:
            self._cache_entry(entry)
        return entries

    def _cache_entry(self, entry: Entry) -> None:
        if len(self._entries) >= MAX_CACHED_ENTRY_COUNT:
            self._entries.clear()
        self._entries[entry["name"]] = entry.copy()

    def _list_entries(self, operation: str, path: str) -> list[Entry]:
        try:
            return self._fetch_entries(operation, path)
        except FileNotFoundError:
            return [self.info(path)]  # The listing of a file is that file.

    def _get_type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except FileNotFoundError:
            return None

    def info(self, path: str, **kwargs: Any) -> Entry:
        """Return name, type and size, and for a file also mtime, blake3 and sha256."""
        entry = self._entries.get(self._strip_protocol(path))
        return entry.copy() if entry else self._fetch_entries("stat", path)[0]

    # fsspec's versions of these three methods return False after any exception.
    def exists(self, path: str, **kwargs: Any) -> bool:
        return self._get_type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._get_type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._get_type(path) == "directory"

    def modified(self, path: str) -> datetime:
        """Return mtime, or 2 s after the previous version's date if that is not earlier. Caches compare it."""
        if self.info(path)["type"] == "directory":
            raise IsADirectoryError(errno.EISDIR, "a directory has no modification time", path)
        with closing(self._send_request("date", path)) as response:
            [version] = response.read_records()
        return datetime.fromtimestamp(0, timezone.utc) + timedelta(seconds=version["date"])

    def ls(self, path: str, detail: bool = True, **kwargs: Any) -> list[Any]:
        try:
            entries = self._list_entries("list", path)
        except TimeoutError as error:  # fsspec's walk omits a directory after any OSError.
            reraise_callers_timeout(error)
            raise
        return entries if detail else [entry["name"] for entry in entries]

    def find(
        self, path: str, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False, **kwargs: Any
    ) -> Any:
        """List a tree. Without maxdepth this takes one request, instead of one for each directory."""
        if maxdepth is not None:
            return super().find(path, maxdepth, withdirs, detail, **kwargs)
        root = self._strip_protocol(path)
        try:
            entries = {entry["name"]: entry for entry in self._list_entries("walk", root)}
        except FileNotFoundError:
            entries = {}
        if withdirs:
            for name in list(entries):
                while name != root and (name := posixpath.dirname(name)) and name not in entries:
                    entries[name] = {"name": name, "type": "directory", "size": 0}
                    self._cache_entry(entries[name])
        return dict(sorted(entries.items())) if detail else sorted(entries)

    def _has_entry(self, path: str) -> bool:
        """Report whether the selected epoch has path. Unlike exists, this needs no proof that it is the newest."""
        if not self._is_unconfirmed or path in self._entries:
            return self.exists(path)
        try:
            with closing(self._session.send_request(operation="stat", epoch=self._epoch, path=path)) as response:
                return bool(response.read_records())
        except FileNotFoundError:
            return False

    def _has_version(self, path: str) -> bool:
        """Report whether an epoch up to the selected one had a file at path or under it."""
        with closing(self._send_request("history", path)) as response:
            [history] = response.read_records()
        return bool(history["has_version"])

    def _split_literal_prefix(self, path: str, expand_retired: bool = False) -> tuple[str, str]:
        """Split path after the last segment that looks like a pattern, but names an entry of the epoch.

        A segment without "*" may also name an entry of an earlier epoch.
        A retired segment or path raises RetiredError, unless it contains "*" and expand_retired is set.
        """
        prefix = path = self._strip_protocol(path)
        while has_magic(prefix):
            parent, _, name = prefix.rpartition("/")
            try:
                if has_magic(name) and (self._has_entry(prefix) or ("*" not in name and self._has_version(prefix))):
                    return prefix, path.removeprefix(prefix)
            except ValueError:  # A pattern need not be a valid path.
                pass
            except RetiredError:
                if not (expand_retired and "*" in name):
                    raise
            prefix = parent
        return "", path

    def _is_literal_name(self, path: str) -> bool:
        """Report whether path looks like a pattern only in segments that name entries of the epoch."""
        return has_magic(path) and not has_magic(self._split_literal_prefix(path)[1])

    def glob(self, path: Any, maxdepth: int | None = None, **kwargs: Any) -> Any:
        """Expand a pattern, unless it is a name that exists. Dask, DuckDB and open_files pass plain names."""
        name = self._strip_protocol(path)
        prefix, suffix = self._split_literal_prefix(name, expand_retired=True)
        if prefix and not has_magic(suffix):
            entries = {name: self.info(name)} if self.exists(name) else {}
            return entries if kwargs.get("detail") else list(entries)
        if prefix:
            path = escape(prefix) + suffix + ("/" if path.endswith("/") else "")
        matches = super().glob(path, maxdepth, **kwargs)
        if not matches and has_magic(name):
            with suppress(ValueError):
                self.exists(name)  # Raises if name is retired, or if its absence is unconfirmed.
        return matches

    def expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **kwargs: Any) -> list[str]:
        """Expand patterns and directories. A name that exists is not a pattern."""
        paths = self._strip_protocol([path] if isinstance(path, str | os.PathLike) else list(path))
        names = set(filter(self._is_literal_name, paths))
        patterns = [pattern for pattern in paths if pattern not in names]
        if recursive:
            names = set(filter(self.exists, names))
            names = names.union(*(self.find(name, maxdepth, withdirs=True) for name in names))
        try:
            return sorted(names.union(super().expand_path(patterns, recursive, maxdepth, **kwargs)))
        except FileNotFoundError:
            if not names:
                raise
            return sorted(names)

    def _is_named_directory(self, path: Any) -> bool:
        return isinstance(path, str) and (not has_magic(path) or self._is_literal_name(path)) and self.isdir(path)

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **kwargs: Any,
    ) -> None:
        """Download files together. fsspec would name the copy of a name like "run[1].csv" as that of a pattern."""

        def save_file(path: str, destination: Any) -> None:
            with callback.branched(path, destination) as child:
                self.get_file(path, destination, callback=child, **kwargs)

        if isinstance(rpath, str) and isinstance(lpath, str | os.PathLike):
            is_directory = recursive and self._is_named_directory(rpath)
            if is_directory or self._is_literal_name(rpath):
                target = os.path.expanduser(lpath)
                if (os.path.isdir(target) or target.endswith(("/", os.sep))) and not rpath.endswith("/"):
                    target = os.path.join(target, posixpath.basename(self._strip_protocol(rpath)))
                # The bridge lists a whole directory while it downloads. A callback needs the number of files first.
                is_tree = is_directory and maxdepth is None and callback is DEFAULT_CALLBACK
                if is_tree and (encoded := encode_destination(target)) is not None:
                    response = self._send_request("save", rpath, destinations=[encoded])
                    finish_downloads(response, save_file, callback.relative_update)
                    return
                if is_directory:  # fsspec would give a sole file within maxdepth the name of the directory.
                    directory = self._strip_protocol(rpath)
                    rpath = self.find(directory, maxdepth=maxdepth, withdirs=maxdepth is None)
                    lpath = [os.path.join(target, path.removeprefix(directory).lstrip("/")) for path in rpath]
                elif self.isfile(rpath):
                    rpath, lpath = [rpath], [target]
        pairs = plan_downloads(self, rpath, lpath, recursive=recursive, maxdepth=maxdepth, **kwargs)
        callback.set_size(len(pairs))
        directories = {path.rpartition("/")[0] for path, _ in pairs}
        paths: dict[str, str] = {}  # Of several paths with one destination, the last is saved.
        for path, destination in pairs:
            encoded = encode_destination(destination) if len(pairs) > 1 and path not in directories else None
            if encoded is None:
                save_file(path, destination)
            if encoded is None or encoded in paths:
                callback.relative_update()
            if encoded is not None:
                paths[encoded] = self._strip_protocol(path)
        if paths:
            response = self._send_request("save", "", paths=list(paths.values()), destinations=list(paths))
            finish_downloads(response, save_file, callback.relative_update)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **kwargs: Any) -> bytes:
        """Return the verified bytes [start:end] of a file."""
        start = start or 0
        if end is not None and not 0 <= start < end:
            start, end, _ = slice(start, end).indices(self.size(path))
            if start >= end:
                return b""
        with closing(self._send_request("read", path, start, 0 if end is None else end - start)) as response:
            return response.read_bytes()

    def cat_ranges(
        self,
        paths: list[str],
        starts: Offsets,
        ends: Offsets,
        max_gap: int | None = None,
        on_error: str = "return",
        **kwargs: Any,
    ) -> list[bytes | FileNotFoundError]:
        """Read ranges concurrently.

        on_error applies only to absent files. Other errors are always raised, because callers such
        as fsspec's mapper treat a returned or omitted error as an absent key.
        """
        paths = self._strip_protocol(list(paths))
        bounds = {"starts": _convert_offsets(starts, len(paths)), "ends": _convert_offsets(ends, len(paths))}
        return _receive_ranges(self._send_request("read_many", "", 0, 0, paths=paths, **bounds), paths, on_error)

    def cat(self, path: str | list[str], recursive: bool = False, on_error: str = "raise", **kwargs: Any) -> Any:
        """Read one file, or several concurrently. on_error is as in cat_ranges, or "omit"."""
        paths: list[str] = []
        if recursive and not kwargs and self._is_named_directory(path):  # The bridge lists it while it downloads.
            contents = _receive_ranges(self._send_request("read_many", str(path)), paths, on_error)
            return dict(zip(paths, contents, strict=True))
        paths = self.expand_path(path, recursive=recursive)
        if recursive:
            directories = {name.rpartition("/")[0] for name in paths}  # No directory is empty.
            paths = [name for name in paths if name not in directories]
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(path, **kwargs)
        results = self.cat_ranges(paths, kwargs.get("start"), kwargs.get("end"), on_error=on_error)
        return {
            name: result
            for name, result in zip(paths, results, strict=True)
            if on_error == "return" or isinstance(result, bytes)
        }

    def get_file(
        self, rpath: str, lpath: Any = None, callback: Any = DEFAULT_CALLBACK, outfile: Any = None, **kwargs: Any
    ) -> None:
        """Download one file. lpath never holds a part of it, which fsspec's caches would take for the whole."""
        if outfile is not None or isfilelike(lpath) or self.isdir(rpath):
            super().get_file(rpath, lpath, callback, outfile, **kwargs)
            return
        # An absent file creates no local directory. The get_file of fsspec 2024.12.0 fails on a file object.
        with self.open(rpath, "rb", **kwargs) as source, open_output(lpath) as output:
            callback.set_size(getattr(source, "size", None))
            while data := source.read(self.blocksize):
                output.write(data)
                callback.relative_update(len(data))

    def _open(self, path: str, mode: str = "rb", **kwargs: Any) -> ArchiveFile:
        if mode != "rb":
            self._reject_write()
        if kwargs.get("size") is None:
            entry = self.info(path)
            if entry["type"] == "directory":
                raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), path)
            kwargs["size"] = entry["size"]
        return ArchiveFile(partial(self._send_request, "read", path), self, path, **kwargs)

    def _reject_write(self, *args: Any, **kwargs: Any) -> NoReturn:
        raise OSError(errno.EROFS, "the file system is read-only; save files with 'mirrormesh publish'")

    mkdir = makedirs = rmdir = rm_file = cp_file = _reject_write


install_cache_guards(MirrorMeshFileSystem)
