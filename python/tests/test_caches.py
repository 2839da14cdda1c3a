"""fsspec's caches, threads and interrupts never produce wrong bytes."""

import errno
import fcntl
import gzip
import itertools
import json
import os
import random
import signal
import stat
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from unittest import mock

import fsspec
import numpy
from fixtures import LARGE_CONTENT

from mirrormesh import ArchiveError, RetiredError, UnavailableError
from mirrormesh._output import open_output
from mirrormesh._response import Response


def inject_outage(after_read_count: int) -> Any:
    """Return a context in which each read of a response fails after the first after_read_count."""
    read_bytes, call_count = Response.read_bytes, 0

    def read_or_fail(response: Response, max_length: int | None = None) -> bytes:
        nonlocal call_count
        call_count += 1
        if call_count > after_read_count:
            raise UnavailableError("injected outage")
        return read_bytes(response, max_length)

    return mock.patch.object(Response, "read_bytes", read_or_fail)


class CacheTest(unittest.TestCase):
    def setUp(self) -> None:
        self.fs = fsspec.filesystem("mirrormesh")
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)

    def test_every_cache_type_returns_the_bytes(self) -> None:
        generator = random.Random(3)
        cache_types = [name for name in fsspec.caching.caches if name not in (None, "parts")]
        self.assertIn("background", cache_types)
        for cache_type in cache_types:
            with self.subTest(cache_type=cache_type), self.fs.open("data/large.bin", cache_type=cache_type) as file:
                for _ in range(10):
                    offset = file.seek(generator.randrange(len(LARGE_CONTENT)))
                    for length in generator.choices([1, 5000, 70_000, 200_000], k=6):
                        self.assertTrue(file.read(length) == LARGE_CONTENT[offset:][:length], f"{offset=} {length=}")
                        offset = file.seek(min(offset + length + generator.choice([0, 65_536]), len(LARGE_CONTENT)))

    def test_concurrent_fetches_of_one_file(self) -> None:
        offsets = range(0, len(LARGE_CONTENT), 100_000)
        with self.fs.open("data/large.bin") as file, ThreadPoolExecutor(8) as executor:
            parts = executor.map(lambda offset: file._fetch_range(offset, offset + 100_000), offsets, timeout=120)
            self.assertTrue(b"".join(parts) == LARGE_CONTENT)

    def test_response_of_another_request_is_rejected(self) -> None:
        response = self.fs._send_request("read", "data/large.bin", 0, 10)
        self.addCleanup(response.close)
        response._request_id += 1
        self.assertRaisesRegex(ArchiveError, "request_id", response.read_bytes)

    def test_file_cache_keeps_no_partial_download(self) -> None:
        for protocol in ("simplecache", "filecache"):
            with self.subTest(protocol=protocol):
                storage = str(self.directory / protocol)
                cache = fsspec.filesystem(protocol, fs=self.fs, cache_storage=storage)
                with inject_outage(after_read_count=1):
                    self.assertRaises(UnavailableError, cache.open, "data/large.bin")
                with cache.open("data/large.bin") as file:
                    self.assertTrue(file.read() == LARGE_CONTENT)

    def test_cache_with_compression_keeps_no_partial_download(self) -> None:
        for protocol, read_count in itertools.product(("simplecache", "filecache"), (0, 1)):
            with self.subTest(protocol=protocol, read_count=read_count):
                storage = str(self.directory / f"{protocol}-{read_count}")
                cache = fsspec.filesystem(protocol, fs=self.fs, cache_storage=storage, compression="infer")
                with inject_outage(after_read_count=read_count):
                    self.assertRaises(UnavailableError, cache.open, "data/large.bin")
                with cache.open("data/large.bin") as file:
                    self.assertTrue(file.read() == LARGE_CONTENT)

    def test_decompressed_file_has_its_name_only_when_complete(self) -> None:
        def read_and_list(file: gzip.GzipFile, size: int = -1) -> bytes:
            names.update(path.name for path in self.directory.glob("*/[!.]*"))  # What a SIGKILL would leave.
            return read(file, size)

        names: set[str] = set()
        read, expected = gzip.GzipFile.read, gzip.decompress(self.fs.cat_file("data/table.csv.gz"))
        for protocol in ("simplecache", "filecache"):
            with self.subTest(protocol=protocol), tempfile.TemporaryDirectory(dir=self.directory) as storage:
                cache = fsspec.filesystem(protocol, fs=self.fs, cache_storage=storage, compression="infer")
                with mock.patch.object(gzip.GzipFile, "read", read_and_list), cache.open("data/table.csv.gz") as file:
                    self.assertEqual((names, file.read() == expected), (set(), True))

    def test_block_cache_downloads_an_evicted_file_again(self) -> None:
        for length, is_popped in itertools.product((100, None), (False, True)):
            with self.subTest(length=length, is_popped=is_popped), tempfile.TemporaryDirectory() as storage:
                cache = fsspec.filesystem("blockcache", fs=self.fs, cache_storage=storage)
                cache.cat_file("data/large.bin", 0, length)
                with inject_outage(after_read_count=0):
                    self.assertTrue(cache.cat_file("data/large.bin", 0, length) == LARGE_CONTENT[:length])
                [path] = (path for path in Path(storage).iterdir() if path.name != "cache")
                cache.pop_from_cache("data/large.bin") if is_popped else path.unlink()
                self.assertFalse(path.exists())
                self.assertTrue(cache.cat_file("data/large.bin") == LARGE_CONTENT)

    def test_concurrent_open_keeps_the_blocks_of_another_reader(self) -> None:
        first, second = (
            fsspec.filesystem("blockcache", fs=self.fs, cache_storage=str(self.directory), skip_instance_cache=True)
            for _ in range(2)
        )
        with first.open("data/large.bin") as file:
            file.read(100)
            with mock.patch("os.path.exists", return_value=False):  # Its test precedes the creation of the file.
                second.open("data/large.bin").close()
            file.seek(0)
            self.assertEqual(file.read(100), LARGE_CONTENT[:100])

    def test_complete_block_cache_has_a_descriptor(self) -> None:
        cache = fsspec.filesystem("blockcache", fs=self.fs, cache_storage=str(self.directory))
        cache.cat_file("data/large.bin")
        self.assertEqual(cache.cat_file("data/large.bin", -10), LARGE_CONTENT[-10:])
        with cache.open("data/large.bin") as file:
            self.assertEqual(file.read(10), LARGE_CONTENT[:10])
            self.assertEqual(numpy.fromfile(file, "u1", 10).tobytes(), LARGE_CONTENT[10:20])
            self.assertTrue(file.read(99_980) == LARGE_CONTENT[20:100_000])
            self.assertTrue(numpy.fromfile(file, "u1").tobytes() == LARGE_CONTENT[100_000:])

    def test_block_cache_ignores_an_overwritten_uid(self) -> None:
        cache = fsspec.filesystem("blockcache", fs=self.fs, cache_storage=str(self.directory))
        cache.cat_file("data/large.bin", 0, 100)
        cache._metadata.cached_files[-1]["data/large.bin"]["uid"] = "other"
        with mock.patch.object(type(self.fs), "ukey", return_value="other"):
            self.assertRaisesRegex(ArchiveError, "another version", cache.cat_file, "data/large.bin")

    def test_concurrent_opens_keep_every_index_entry(self) -> None:
        cache = fsspec.filesystem("blockcache", fs=self.fs, cache_storage=str(self.directory))
        paths = self.fs.find("data")
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda path: cache.open(path).close(), paths))
        self.assertEqual(sorted(json.loads((self.directory / "cache").read_text())), paths)

    def test_evicted_file_is_not_reported_as_absent(self) -> None:
        def open_or_fail(path: Any, *args: Any, **kwargs: Any) -> Any:
            if str(path).startswith(str(self.directory)):
                raise FileNotFoundError(errno.ENOENT, "injected eviction", path)
            return open_file(path, *args, **kwargs)

        open_file = open
        for protocol in ("blockcache", "filecache", "simplecache"):
            with self.subTest(protocol=protocol):
                cache = fsspec.filesystem(protocol, fs=self.fs, cache_storage=str(self.directory / protocol))
                self.assertRaises(FileNotFoundError, cache.cat_file, "data/absent")
                cache.cat_file("data/large.bin")
                with mock.patch("builtins.open", open_or_fail):
                    self.assertRaisesRegex(ArchiveError, "deleted", cache.cat_file, "data/large.bin")
                    self.assertRaisesRegex(ArchiveError, "deleted", cache.cat, ["data/large.bin"], on_error="omit")
                if protocol != "blockcache":
                    with mock.patch.object(type(cache), "_check_file", lambda *_: None):
                        self.assertRaisesRegex(ArchiveError, "deleted", cache.cat_file, "data/large.bin")

    def test_recursive_open_ends_beside_constant_eviction(self) -> None:
        cache = fsspec.filesystem("simplecache", fs=self.fs, cache_storage=str(self.directory))
        # The _open of fsspec 2024.12.0 calls itself after each download.
        with mock.patch.object(type(self.fs), "get_file", side_effect=lambda path, _: cache._open(path)) as get_file:
            self.assertRaisesRegex(ArchiveError, "deleted", cache.cat_file, "data/large.bin")
        self.assertEqual(get_file.call_count, 4)

    def test_failed_cache_storage_omits_no_file(self) -> None:
        for protocol, code in itertools.product(("blockcache", "filecache"), (errno.ENOSPC, errno.EEXIST)):
            with self.subTest(protocol=protocol, code=code):
                cache = fsspec.filesystem(protocol, fs=self.fs, cache_storage=str(self.directory))
                error = OSError(code, "injected", str(self.directory))
                with mock.patch.object(type(cache), "_check_file", autospec=True, side_effect=error):
                    self.assertRaises(ArchiveError, cache.cat, ["data/large.bin", "data/empty"], on_error="omit")

    def test_complete_block_cache_has_one_offset(self) -> None:
        cache = fsspec.filesystem("blockcache", fs=self.fs, cache_storage=str(self.directory))
        cache.cat_file("data/names/100%.txt")
        with cache.open("data/names/100%.txt") as file:
            self.assertEqual((file.read(1), file.readuntil(b"."), file.loc, file.read()), (b"1", b"00%.", 5, b"txt"))

    def test_evicted_output_never_holds_a_prefix(self) -> None:
        def stat_and_evict(*args: Any, **kwargs: Any) -> os.stat_result:
            status = stat_file(*args, **kwargs)
            path.unlink(missing_ok=True)
            return status

        stat_file, path = os.stat, self.directory / "cached"
        path.write_bytes(b"content")
        with ExitStack() as stack:
            with mock.patch("os.stat", stat_and_evict):
                stack.enter_context(open_output(path)).write(b"content")
            self.assertFalse(path.exists())
        self.assertEqual(path.read_bytes(), b"content")

    def test_block_cache_opens_no_directory(self) -> None:
        self.assertRaises(IsADirectoryError, fsspec.filesystem("blockcache", fs=self.fs).open, "data")

    def test_complete_block_cache_needs_no_server(self) -> None:
        options = {"cache_storage": str(self.directory), "skip_instance_cache": True}
        paths = {"data/large.bin": LARGE_CONTENT, "data/empty": b""}
        fsspec.filesystem("blockcache", fs=self.fs, **options).cat(list(paths))
        cache = fsspec.filesystem("blockcache", fs=fsspec.filesystem("mirrormesh"), **options)
        with mock.patch.object(type(self.fs), "_send_request", side_effect=UnavailableError("injected outage")):
            self.assertTrue({path: cache.cat_file(path) for path in paths} == paths)

    def test_block_cache_keeps_no_failed_block(self) -> None:
        cache = fsspec.filesystem("blockcache", fs=self.fs, cache_storage=str(self.directory))
        for file in (cache.open("data/large.bin"), self.fs.open("data/large.bin", cache_type="mmap")):
            with file:
                with inject_outage(after_read_count=0):
                    self.assertRaises(UnavailableError, file.read, 100_000)
                self.assertTrue(file.read(100_000) == LARGE_CONTENT[:100_000])

    def test_block_cache_with_a_missing_block_is_not_complete(self) -> None:
        cache = fsspec.filesystem("blockcache", fs=self.fs, cache_storage=str(self.directory))
        for offset in (4, 0):
            with cache.open("data/names/100%.txt", block_size=4) as file:
                file.seek(offset)
                self.assertEqual(file.read(), b"100%.txt"[offset:])

    def test_get_passes_no_file_object_as_a_path(self) -> None:
        get_file = fsspec.AbstractFileSystem.get_file

        def require_path(fs: Any, rpath: str, lpath: Any, *args: Any, **kwargs: Any) -> None:
            get_file(fs, rpath, os.fspath(lpath), *args, **kwargs)  # fsspec 2024.12.0 needs a path.

        with mock.patch.object(fsspec.AbstractFileSystem, "get_file", require_path):
            self.fs.get_file("data/large.bin", self.directory / "copy")
        self.assertTrue((self.directory / "copy").read_bytes() == LARGE_CONTENT)

    def test_failed_get_keeps_the_destination(self) -> None:
        destination = self.directory / "copy"
        destination.write_bytes(b"earlier")
        with inject_outage(after_read_count=1):
            self.assertRaises(UnavailableError, self.fs.get, "data/large.bin", str(destination))
        self.assertEqual({path.name: path.read_bytes() for path in self.directory.iterdir()}, {"copy": b"earlier"})

    def test_get_writes_into_an_open_file(self) -> None:
        with tempfile.NamedTemporaryFile() as named, tempfile.TemporaryFile(dir=self.directory) as unnamed:
            for file, path in ((named, named.name), (unnamed, f"/dev/fd/{unnamed.fileno()}")):
                self.fs.get("data/names/100%.txt", path)
                self.assertEqual(file.read(), b"100%.txt")
        self.assertEqual(list(self.directory.iterdir()), [])

    def assert_get_shows_no_prefix(self, path: Path, observed_path: Path) -> None:
        sizes = set()
        callback = fsspec.Callback(hooks={"size": lambda *_: sizes.add(observed_path.stat().st_size)})
        self.fs.get_file("data/large.bin", path, callback)
        self.assertLessEqual(sizes, {0, len(LARGE_CONTENT)})

    def test_get_into_an_empty_file_never_leaves_a_prefix(self) -> None:
        path = self.directory / "copy"
        path.touch(0o600)
        earlier = path.stat()
        with inject_outage(after_read_count=1):
            self.assertRaises(UnavailableError, self.fs.get_file, "data/large.bin", path)
        self.assertEqual(path.read_bytes(), b"")
        self.assert_get_shows_no_prefix(path, path)
        self.assertTrue(os.path.samestat(earlier, path.stat()))  # Another process may have it open.
        self.assertTrue(path.read_bytes() == LARGE_CONTENT)
        self.assertEqual(list(self.directory.iterdir()), [path])

    def assert_final_copy_shows_no_prefix(self, path: Path, observed_path: Path) -> None:
        def copy_in_parts(source: Any, output: Any) -> None:
            while data := source.read(1 << 20):
                output.write(data)
                self.assertIn(observed_path.stat().st_size, {0, len(LARGE_CONTENT)})

        with mock.patch("shutil.copyfileobj", copy_in_parts):
            self.assert_get_shows_no_prefix(path, observed_path)

    def test_get_never_leaves_a_prefix_in_another_hard_link(self) -> None:
        path, link = self.directory / "copy", self.directory / "link"
        path.touch()
        link.hardlink_to(path)
        self.assert_final_copy_shows_no_prefix(path, link)
        self.assertEqual((link.read_bytes(), path.read_bytes() == LARGE_CONTENT), (b"", True))

    def test_kill_during_the_copy_into_an_open_file_leaves_the_whole_download(self) -> None:
        script = """if True:
            import os, shutil, signal, sys
            from mirrormesh._output import open_output
            shutil.copyfileobj = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
            with open(sys.argv[1], "rb"), open_output(sys.argv[1]) as output:
                output.write(bytes(1 << 20))
        """
        path = self.directory / "copy"
        path.write_bytes(b"earlier")
        self.assertEqual(subprocess.run([sys.executable, "-c", script, path], check=False).returncode, -signal.SIGKILL)
        self.assertTrue(path.read_bytes() == bytes(1 << 20))

    def test_get_never_leaves_a_prefix_in_a_locked_file(self) -> None:
        path = self.directory / "copy"
        for content in (b"", b"earlier"):
            path.write_bytes(content)
            with self.subTest(content=content), path.open("ab") as locked:
                fcntl.flock(locked, fcntl.LOCK_EX)
                self.assertRaisesRegex(BlockingIOError, "separate file", self.fs.get, "data/large.bin", str(path))
                self.assertTrue(os.path.samestat(os.fstat(locked.fileno()), path.stat()))
                self.assertEqual((path.read_bytes(), list(self.directory.iterdir())), (content, [path]))

    def test_get_refuses_a_file_that_is_locked_during_the_download(self) -> None:
        path = self.directory / "copy"
        path.write_bytes(b"earlier")
        with path.open("ab") as locked:
            callback = fsspec.Callback(hooks={"lock": lambda *_: fcntl.flock(locked, fcntl.LOCK_EX)})
            self.assertRaises(BlockingIOError, self.fs.get_file, "data/large.bin", path, callback)
        self.assertEqual(path.read_bytes(), b"earlier")

    def test_get_without_hard_links_leaves_no_prefix(self) -> None:
        path = self.directory / "copy"
        path.touch()
        with mock.patch("os.link", side_effect=PermissionError("injected: no hard links")):
            with path.open("rb"):
                self.assertRaisesRegex(OSError, "close it first", self.assert_final_copy_shows_no_prefix, path, path)
            self.assert_final_copy_shows_no_prefix(path, path)
        self.assertEqual((path.read_bytes() == LARGE_CONTENT, list(self.directory.iterdir())), (True, [path]))

    def test_on_error_of_a_cache_applies_only_to_absent_files(self) -> None:
        path, retired_path = "data/names/100%.txt", "data/retired.zarr/depth/c/0/0"
        for protocol in ("simplecache", "filecache", "blockcache"):
            fs = fsspec.filesystem(protocol, fs=self.fs, cache_storage=str(self.directory / protocol))
            with self.subTest(protocol=protocol, path="absent"):
                error, data = fs.cat_ranges(["absent", path], [0, 0], [3, 3])
                self.assertEqual((type(error), data), (FileNotFoundError, b"100"))
                self.assertRaises(FileNotFoundError, fs.cat_ranges, ["absent"], [0], [3], on_error="raise")
            with self.subTest(protocol=protocol, path="retired"):
                self.assertRaises(RetiredError, fs.cat_ranges, [path, retired_path], [0, 0], [3, 3])
            with self.subTest(protocol=protocol, path="malformed"):
                self.assertRaises(ValueError, fs.cat, [path, "data/../empty"], on_error="omit")

    def test_full_volume_raises_in_a_sparse_file_cache(self) -> None:
        cached = fsspec.filesystem("blockcache", fs=self.fs, cache_storage=str(self.directory))
        write_part = os.pwrite
        for name, fs, options in (("blockcache", cached, {}), ("mmap", self.fs, {"cache_type": "mmap"})):
            with self.subTest(name), fs.open("data/large.bin", **options) as file:
                with mock.patch("os.pwrite", side_effect=OSError(errno.ENOSPC, "injected")):
                    self.assertRaisesRegex(OSError, "injected", file.read)  # A write to a mapping would get SIGBUS.
                with mock.patch("os.pwrite", lambda output, data, offset: write_part(output, data[:99999], offset)):
                    self.assertTrue(file.read() == LARGE_CONTENT)

    def test_overwrite_of_an_open_file_never_leaves_a_prefix(self) -> None:
        def copy_in_parts(source: Any, output: Any) -> None:
            while data := source.read(1 << 20):
                output.write(data)
                sizes.add(path.stat().st_size)

        sizes: set[int] = set()
        path = self.directory / "copy"
        path.write_bytes(b"earlier")
        with path.open("rb") as file, mock.patch("shutil.copyfileobj", copy_in_parts):
            self.fs.get_file("data/large.bin", path)
            self.assertTrue(file.read() == LARGE_CONTENT)
            self.assertTrue(os.path.samestat(os.fstat(file.fileno()), path.stat()))
        self.assertEqual((sizes, list(self.directory.iterdir())), ({len(LARGE_CONTENT)}, [path]))

    def test_get_never_truncates_a_file_that_others_may_read(self) -> None:
        path = self.directory / "cached"
        path.write_bytes(b"earlier")
        earlier = path.stat()
        self.fs.get_file("data/large.bin", path)  # A reader in another process keeps the earlier inode.
        self.assertFalse(os.path.samestat(earlier, path.stat()))
        os.utime(path, (1, 1))
        with path.open("rb"):  # Another thread reads the equal file that it has downloaded.
            self.fs.get_file("data/large.bin", path)
        self.assertEqual((path.stat().st_mtime, path.read_bytes() == LARGE_CONTENT), (1, True))

    def test_failed_overwrite_of_an_open_file_keeps_the_download(self) -> None:
        path = self.directory / "copy"
        path.write_bytes(b"earlier")
        with path.open("rb") as file:
            self.fs.get_file("data/names/100%.txt", path)
            self.assertEqual(file.read(), b"100%.txt")
            with mock.patch("shutil.copyfileobj", side_effect=OSError("injected: no space")):
                self.assertRaisesRegex(OSError, "injected", self.fs.get_file, "data/large.bin", path)
        self.assertTrue(path.read_bytes() == LARGE_CONTENT)

    def test_get_keeps_links_pipes_and_permissions(self) -> None:
        target, link, pipe = (self.directory / name for name in ("target", "link", "pipe"))
        target.touch(0o600)
        link.symlink_to(target)
        self.fs.get_file("data/names/100%.txt", link)
        self.assertEqual((link.is_symlink(), target.read_bytes()), (True, b"100%.txt"))
        self.assertEqual(stat.S_IMODE(target.stat().st_mode), 0o600)
        os.mkfifo(pipe)
        with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
            self.fs.get_file("data/names/100%.txt", pipe)
            self.assertEqual(reader.read(), b"100%.txt")
