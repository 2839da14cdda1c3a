"""A reader stays on its archive and its epoch, and other libraries can tell versions apart."""

import json
import os
import pickle
import re
import shutil
import socket
import subprocess
import tempfile
import unittest
import zipfile
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

import fsspec
import numpy
import xarray
from fixtures import publish_files, run_publisher_command

from mirrormesh import ArchiveError, RetiredError, UnavailableError


def publish_store(directory: Path, path: str, value: int) -> None:
    xarray.Dataset({"value": ("x", numpy.full(4, value))}).to_zarr(directory / "store", mode="w", consolidated=False)
    run_publisher_command("publish", str(directory / "store"), "--as", path, "--replace", "--delete")


class VersionTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)

    def test_overwritten_archive_file(self) -> None:
        archive_file = self.directory / "archive.json"
        shutil.copy(os.environ["MIRRORMESH_ARCHIVE"], archive_file)
        first = fsspec.filesystem("mirrormesh", archive=archive_file)
        serialized = pickle.dumps(first)
        with socket.socket() as closed_port:  # The other archive's server is offline.
            closed_port.bind(("127.0.0.1", 0))
            url = f"http://127.0.0.1:{closed_port.getsockname()[1]}"
            flags = ["--name=other", "--operator=other", f"--url={url}", "--capacity=1GB"]
            subprocess.run(["mirrormesh", "init", self.directory / "other", *flags], check=True, capture_output=True)
            shutil.copy(self.directory / "other/archive.json", archive_file)
            second = fsspec.filesystem("mirrormesh", archive=archive_file, epoch=first.epoch)
            self.assertRaises(UnavailableError, second.cat_file, "data/empty")
        self.assertEqual(first.cat_file("data/empty"), b"")
        self.assertRaisesRegex(ArchiveError, "archive_id", pickle.loads(serialized).cat_file, "data/empty")

    def test_tag_selects_its_epoch(self) -> None:
        publish_files("tagged", {"sub/file": b"first"})
        run_publisher_command("tag", "tagged", "v1")
        publish_files("tagged", {"sub/file": b"second"})
        with fsspec.open("mirrormesh://tagged/sub/file", tag="tagged/v1") as file:
            self.assertEqual(file.read(), b"first")
        chained, _ = fsspec.url_to_fs("dir::mirrormesh://tagged", mirrormesh={"tag": "tagged/sub/v1"})
        direct = fsspec.filesystem("mirrormesh", tag="tagged/v1")
        self.assertEqual(pickle.loads(pickle.dumps(chained)).cat_file("sub/file"), b"first")
        self.assertEqual(pickle.loads(pickle.dumps(direct)).cat_file("tagged/sub/file"), b"first")
        for options in ({"tag": "v1"}, {"tag": "tagged/v2"}, {"tag": ""}, {"tag": "tagged/v1", "epoch": 1}):
            self.assertRaisesRegex(ValueError, "tag", fsspec.filesystem, "mirrormesh", **options)

    def test_chained_url_keeps_its_epoch(self) -> None:
        publish_files("chained", {"file": b"first"})
        options: list[dict[str, Any]] = [{}, {"mirrormesh": {"archive": os.environ["MIRRORMESH_ARCHIVE"]}}]
        file_systems = [fsspec.url_to_fs("dir::mirrormesh://chained", **option)[0] for option in options]
        first_epoch = file_systems[0].fs.epoch
        publish_files("chained", {"file": b"second"})
        for fs in file_systems:
            fs.clear_instance_cache()  # As in a new process.
            self.assertEqual(pickle.loads(pickle.dumps(fs)).cat_file("file"), b"first")
            self.assertEqual(fsspec.AbstractFileSystem.from_json(fs.to_json()).cat_file("file"), b"first")
        fs, _ = fsspec.url_to_fs("dir::mirrormesh://chained", mirrormesh={"epoch": first_epoch})
        self.assertEqual(fs.cat_file("file"), b"first")

    def test_each_cached_url_reads_the_newest_epoch(self) -> None:
        options = {"archive": os.environ["MIRRORMESH_ARCHIVE"]}
        for content in (b"first", b"second"):
            publish_files("cached", {"file": content})
            for protocol in ("simplecache", "filecache", "blockcache", "dir"):
                with self.subTest(protocol=protocol), mock.patch.dict(os.environ, MIRRORMESH_ARCHIVE=""):
                    fs, _ = fsspec.url_to_fs(f"{protocol}::mirrormesh://cached", mirrormesh=options)
                    self.assertEqual(fs.cat_file("file" if protocol == "dir" else "cached/file"), content)

    def test_urls_of_one_epoch_share_a_cache(self) -> None:
        epoch = fsspec.filesystem("mirrormesh").epoch
        with mock.patch("mirrormesh.filesystem.MirrorMeshFileSystem._find_newest_epoch", return_value=epoch) as search:
            paths = {fsspec.open_local("simplecache::mirrormesh://data/empty") for _ in range(2)}
        self.assertEqual((len(paths), search.call_count), (1, 2))

    def test_caches_report_a_proven_absence(self) -> None:
        for protocol in ("filecache", "blockcache"):
            fs, path = fsspec.url_to_fs(f"{protocol}::mirrormesh://data/names/100%.txt")
            self.assertEqual((fs.isfile(path), fs.isfile("data"), fs.exists("absent")), (True, False, False))
            self.assertEqual(fs.cat([path, "absent"], on_error="omit"), {path: b"100%.txt"})
            self.assertIsInstance(fs.cat(["absent"], on_error="return")["absent"], FileNotFoundError)

    def test_block_cache_never_mixes_two_versions(self) -> None:
        options = {"cache_storage": str(self.directory)}
        publish_files("blocks", {"file": b"1" * 300_000})
        with fsspec.open("blockcache::mirrormesh://blocks/file", blockcache=options) as file:
            self.assertEqual(file.read(1), b"1")
        publish_files("blocks", {"file": b"2" * 300_000})
        for check_files in (False, True):
            fs = fsspec.filesystem("blockcache", fs=fsspec.filesystem("mirrormesh"), check_files=check_files, **options)
            self.assertRaisesRegex(ArchiveError, "another version", fs.cat_file, "blocks/file")

    def test_zip_file_and_copied_options_keep_their_epoch(self) -> None:
        def publish_zip_file(content: bytes) -> None:
            with zipfile.ZipFile(self.directory / "file.zip", "w") as output:
                output.writestr("member", content)
            run_publisher_command("publish", str(self.directory / "file.zip"), "--as", "file.zip", "--replace")

        publish_zip_file(b"first")
        fs, _ = fsspec.url_to_fs("zip::mirrormesh://file.zip")
        options = fsspec.filesystem("mirrormesh").storage_options
        publish_zip_file(b"second")
        self.assertEqual(pickle.loads(pickle.dumps(fs)).cat_file("member"), b"first")
        with fsspec.open("zip://member::mirrormesh://file.zip", mirrormesh=options) as file:
            self.assertEqual(file.read(), b"first")

    def test_existing_name_is_not_a_pattern(self) -> None:
        names = ["run[1].csv", "run1.csv", "temperature[K].csv", "raw[2]/a*"]
        publish_files("brackets", {name: name.encode() for name in names})
        fs, expected = fsspec.filesystem("mirrormesh"), {f"brackets/{name}": name.encode() for name in names}
        self.assertEqual(fs.cat(fs.find("brackets")), expected)
        self.assertEqual(fs.cat("brackets", recursive=True), expected)
        self.assertEqual(fs.get_mapper("brackets")["run[1].csv"], b"run[1].csv")
        self.assertEqual(list(fs.cat("brackets/run[0-9].csv")), ["brackets/run1.csv"])
        self.assertEqual(fs.glob("brackets/run[1].csv"), ["brackets/run[1].csv"])
        fs.get("brackets/run[1].csv", f"{self.directory}/")
        fs.get("brackets/run[1].csv", f"{self.directory}/renamed")
        fs.get("brackets/raw[2]", str(self.directory), recursive=True)
        files = [path for path in self.directory.rglob("*") if path.is_file()]
        actual = {str(path.relative_to(self.directory)): path.read_text() for path in files}
        self.assertEqual(actual, {"run[1].csv": "run[1].csv", "renamed": "run[1].csv", "raw[2]/a*": "raw[2]/a*"})

    def test_existing_directory_is_not_a_pattern(self) -> None:
        publish_files("runs", {name: name.encode() for name in ("r[1]/x", "r1/x2", "r1/y")})
        fs = fsspec.filesystem("mirrormesh")
        self.assertIsNone(fs.get_mapper("runs/r[1]").get("y"))
        self.assertRaises(FileNotFoundError, fs.cat, ["runs/r[1]/x", "runs/r[1]/absent/z"])
        for recursive in (False, True):
            self.assertRaises(FileNotFoundError, fs.get, "runs/r[1]/y", f"{self.directory}/", recursive)
        self.assertEqual(fs.cat("runs/r[1]/x*"), {"runs/r[1]/x": b"r[1]/x"})
        self.assertEqual(fs.cat("runs/r[12]/y"), {"runs/r1/y": b"r1/y"})

    def test_glob_does_not_expand_an_existing_directory(self) -> None:
        publish_files("globs", dict.fromkeys(("r[1]/x", "r[1]/sub/z", "r1/x", "r1/y"), b"1"))
        fs = fsspec.filesystem("mirrormesh")
        for pattern, names in {"x*": ["x"], "*/": ["sub"], "**/z": ["sub/z"], "x": ["x"], "y": [], "y*": []}.items():
            with self.subTest(pattern=pattern):
                url, expected = f"mirrormesh://globs/r[1]/{pattern}", [f"globs/r[1]/{name}" for name in names]
                self.assertEqual(fs.glob(url), expected)
                self.assertEqual(list(fs.glob(url, detail=True).keys()), expected)

    def test_glob_expands_a_retired_name_only_if_it_has_an_asterisk(self) -> None:
        retired_names = ["*.csv", "*.txt", "run[1].csv", "run?.csv"]
        publish_files("stray", {name: f"stray/{name}".encode() for name in [*retired_names, "run1.csv"]})
        for name in retired_names:
            run_publisher_command("retire", f"stray/{name}", "--reason", "published in error", "--yes")
        fs = fsspec.filesystem("mirrormesh")
        self.assertEqual(fs.glob("stray/*.csv"), ["stray/run1.csv"])
        for name in retired_names[1:]:
            self.assertRaises(RetiredError, fs.glob, f"stray/{name}")
        for name in retired_names:
            self.assertRaises(RetiredError, fs.cat, f"stray/{name}")

    def test_last_retired_file_of_a_directory_is_not_a_pattern(self) -> None:
        retired_names = ["r[1]/x", "r[1]/sub/x", "live[1]/r?/x", "*/x"]
        live_names = ["r1/x", "r1/y", "r1/sub/x", "live[1]/r1/x"]
        publish_files("emptied", {name: f"emptied/{name}".encode() for name in retired_names + live_names})
        for name in retired_names:
            run_publisher_command("retire", f"emptied/{name}", "--reason", "published in error", "--yes")
        fs = fsspec.filesystem("mirrormesh")
        for name in retired_names:
            self.assertRaises(RetiredError, fs.cat, f"emptied/{name}")
        for name in retired_names[:-1]:
            self.assertRaises(RetiredError, fs.glob, f"emptied/{name}")
        self.assertEqual(fs.glob("emptied/*/x"), ["emptied/r1/x"])
        self.assertEqual(fs.glob("emptied/*/y"), ["emptied/r1/y"])
        self.assertEqual(fs.glob("emptied/r[12]/y"), ["emptied/r1/y"])

    def test_directory_of_retired_files_is_not_absent(self) -> None:
        publish_files("whole", dict.fromkeys(("retired/a", "retired/sub/b", "reused/c", "deleted/d", "kept"), b"1"))
        for name in ("retired", "reused"):
            run_publisher_command("retire", "-r", f"whole/{name}", "--reason", "personal data", "--yes")
        publish_files("whole", {"reused": b"2", "kept": b"1"})
        fs = fsspec.filesystem("mirrormesh")
        readers: list[Callable[[str], object]] = [
            fs.info,
            fs.ls,
            lambda path: fs.cat(path, recursive=True),
            lambda path: fs.get(path, str(self.directory), recursive=True),
        ]
        for read in readers:
            self.assertRaises(FileNotFoundError, read, "whole/deleted")
        readers += [fs.exists, fs.isdir, fs.find, fs.du, lambda path: list(fs.walk(path))]
        readers += [lambda path: fs.glob(f"{path}/*"), lambda path: list(fs.get_mapper(path))]
        for read in readers:
            for path in ("whole/retired", "whole/retired/sub"):
                self.assertRaisesRegex(RetiredError, "personal data", read, path)
        self.assertFalse(fs.exists("whole/retired/unwritten"))
        self.assertEqual(fs.ls("whole/reused", detail=False), ["whole/reused"])
        self.assertEqual(fs.find("whole"), ["whole/kept", "whole/reused"])

    def test_former_name_is_not_a_pattern(self) -> None:
        live_files = {"run1/a": b"1", "run2/a": b"2", "run3": b"3"}
        publish_files("former", live_files)
        earlier = fsspec.filesystem("mirrormesh")
        publish_files("former", live_files | dict.fromkeys(("run[1]/a", "run[2]/a", "run[3]", "*"), b"former"))
        run_publisher_command("retire", "former/run[1]/a", "--reason", "published in error", "--yes")
        publish_files("former", live_files)
        fs = fsspec.filesystem("mirrormesh")
        for name in ("former/run[1]", "former/run[1]/*"):
            self.assertRaises(RetiredError, fs.glob, name)
        self.assertRaises(RetiredError, fs.cat, "former/run[1]", recursive=True)
        self.assertRaises(RetiredError, fs.get, "former/run[1]", str(self.directory), recursive=True)
        self.assertEqual(len(earlier.glob("former/run[1]")), 1)
        for name in ("former/run[2]", "former/run[3]"):
            with self.subTest(name=name):
                self.assertEqual(fs.glob(name) + fs.glob(f"{name}/*"), [])
                self.assertRaises(FileNotFoundError, fs.cat, name, recursive=True)
                self.assertRaises(FileNotFoundError, fs.get, name, str(self.directory), recursive=True)
                self.assertEqual(len(earlier.glob(name)), 1)
        self.assertEqual(len(fs.glob("former/*")), 3)

    def test_get_through_a_cache_keeps_a_literal_name(self) -> None:
        publish_files("literal", {"run[1].csv": b"1", "z[1]/a": b"2", "z[1]/b": b"3"})
        for protocol in ("simplecache", "filecache", "blockcache"):
            with self.subTest(protocol=protocol), tempfile.TemporaryDirectory() as directory:
                fs, _ = fsspec.url_to_fs(f"{protocol}::mirrormesh://literal")
                fs.get("literal/run[1].csv", f"{directory}/out.csv")
                fs.get("literal/z[1]", directory, recursive=True)
                self.assertEqual([Path(directory, name).read_bytes() for name in ("out.csv", "z[1]/a")], [b"1", b"2"])

    def test_pattern_expands_in_an_unconfirmed_epoch(self) -> None:
        publish_files("unconfirmed", {"run1.csv": b"1", "run[1].csv": b"2"})
        selection = {"epoch": fsspec.filesystem("mirrormesh").epoch, "unconfirmed": True}
        fs = fsspec.filesystem("mirrormesh", _selection=selection)
        self.assertEqual(fs.glob("unconfirmed/run[1].csv"), ["unconfirmed/run[1].csv"])
        expected = {"unconfirmed/run1.csv": b"1", "unconfirmed/run[1].csv": b"2"}
        self.assertEqual(fs.glob("unconfirmed/*.csv"), list(expected))
        self.assertEqual(fs.cat("unconfirmed/*.csv"), expected)
        for method in (fs.glob, fs.cat):  # A newer epoch may have this name.
            self.assertRaises(UnavailableError, method, "unconfirmed/run[2].csv")

    def test_chained_url_uses_an_outer_epoch_option(self) -> None:
        publish_files("outer", {"file": b"first"})
        epoch = fsspec.filesystem("mirrormesh").epoch
        publish_files("outer", {"file": b"second"})
        with fsspec.open("simplecache::mirrormesh://outer/file", epoch=epoch) as file:
            self.assertEqual(file.read(), b"first")

    def test_failed_update_of_a_checked_cache_keeps_no_old_version(self) -> None:
        options = {"cache_storage": str(self.directory), "check_files": True}
        for content in (b"first", b"second"):
            publish_files("checked", {"file": content})
            fs, path = fsspec.url_to_fs("filecache::mirrormesh://checked/file", filecache=options)
            with mock.patch("mirrormesh._file.ArchiveFile.read", side_effect=UnavailableError("injected outage")):
                self.assertRaises(UnavailableError, fs.cat_file, path)
            self.assertEqual(fs.cat_file(path), content)

    def test_each_version_has_a_later_modification_time(self) -> None:
        source, times = self.directory / "file", []
        for content in (b"1", b"2", b"3"):
            source.write_bytes(content)
            os.utime(source, (1_700_000_000, 1_700_000_000))
            run_publisher_command("publish", str(source), "--as", "same-time", "--replace")
            times.append(fsspec.filesystem("mirrormesh").modified("same-time").timestamp())
        self.assertEqual(times, [1_700_000_000, 1_700_000_002, 1_700_000_004])

    def test_manual_opens_each_epoch_as_a_distinct_dataset(self) -> None:
        example = re.findall("```python(.*?)```", Path("../../docs/manual/python.md").read_text(), re.DOTALL)[0]
        datasets = []
        for value in (1, 2):
            publish_store(self.directory, "manual.zarr", value)
            variables: dict[str, Any] = {}
            exec(example.replace("data/sparse.zarr", "manual.zarr"), variables)
            datasets.append(variables["ocean"])
        self.assertEqual((datasets[1] - datasets[0])["value"].values.tolist(), [1] * 4)

    def test_url_opens_each_epoch_as_a_distinct_dataset(self) -> None:
        datasets = []
        for value in (1, 2):
            publish_store(self.directory, "url.zarr", value)
            datasets.append(xarray.open_zarr("mirrormesh://url.zarr", consolidated=False))
        self.assertEqual((datasets[1] - datasets[0])["value"].values.tolist(), [1] * 4)

    def test_references_open_each_epoch_as_a_distinct_dataset(self) -> None:
        datasets, store = [], self.directory / "store"
        for value in (1, 2):
            xarray.Dataset({"value": ("x", numpy.full(4, value))}).to_zarr(store, mode="w", zarr_format=2)
            keys = [path.relative_to(store).as_posix() for path in store.rglob("*") if path.is_file()]
            (store / "references.json").write_text(json.dumps({key: [f"mirrormesh://kerchunk/{key}"] for key in keys}))
            run_publisher_command("publish", str(store), "--as", "kerchunk", "--replace", "--delete")
            options = {"fo": "mirrormesh://kerchunk/references.json", "remote_protocol": "mirrormesh"}
            datasets.append(xarray.open_zarr("reference://", consolidated=False, storage_options=options))
        self.assertEqual((datasets[1] - datasets[0])["value"].values.tolist(), [1] * 4)

    def test_local_dataset_keeps_its_dask_keys(self) -> None:
        publish_store(self.directory, "local.zarr", 1)
        fsspec.filesystem("mirrormesh")
        names = {xarray.open_zarr(str(self.directory / "store"), consolidated=False)["value"].data.name for _ in "ab"}
        self.assertEqual(len(names), 1)
