"""Reads from a mesh in which one mirror sends wrong bytes."""

import hashlib
import itertools
import random
import re
import tempfile
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

import fsspec
import numpy
import pandas
import xarray
from fixtures import LARGE_CONTENT, SPARSE_VALUES, SPECIAL_NAMES, TABLE

from mirrormesh import ArchiveError, RetiredError, UnavailableError

PARTITIONS = [f"data/table/year={year}" for year in (2024, 2025, 2026)]
PARTITION_FILES = [f"{partition}/part-0.parquet" for partition in PARTITIONS]


class ReadTest(unittest.TestCase):
    def setUp(self) -> None:
        self.fs = fsspec.filesystem("mirrormesh")

    def test_pandas_reads_partitioned_parquet_and_csv(self) -> None:
        actual = pandas.read_parquet("mirrormesh://data/table")
        pandas.testing.assert_frame_equal(actual.astype("int64"), TABLE)
        filtered = pandas.read_parquet("mirrormesh://data/table/", filters=[("year", "=", 2025)])
        self.assertEqual(list(filtered["value"]), list(range(1000, 2000)))
        pandas.testing.assert_frame_equal(pandas.read_csv("mirrormesh://data/table.csv.gz"), TABLE)

    def test_manual_examples_run(self) -> None:
        variables: dict[str, Any] = {}
        for example in re.findall("```python(.*?)```", Path("../../docs/manual/python.md").read_text(), re.DOTALL):
            exec(example, variables)
        pandas.testing.assert_frame_equal(variables["table"], TABLE)
        self.assertEqual(variables["arrow_table"]["value"].to_pylist(), list(TABLE["value"]))
        numpy.testing.assert_array_equal(variables["grid"]["depth"].values, SPARSE_VALUES)

    def test_small_parquet_file_takes_one_request(self) -> None:
        with mock.patch.object(self.fs, "_send_request", wraps=self.fs._send_request) as send_request:
            pandas.read_parquet("data/table", filesystem=self.fs)
        operations = [call.args[0] for call in send_request.call_args_list if call.args[1] == PARTITION_FILES[-1]]
        self.assertEqual(operations, ["read"])

    def test_xarray_fills_only_absent_chunks(self) -> None:
        for offset, name in enumerate(["sparse", "version2", "sharded"]):
            url = f"mirrormesh://data/{name}.zarr"
            for store in (url, self.fs.get_mapper(url)):
                with self.subTest(store=store):
                    dataset = xarray.open_zarr(store, consolidated=name == "version2")
                    numpy.testing.assert_array_equal(dataset["depth"].values, SPARSE_VALUES + offset)

    def test_retired_chunk_is_not_absent(self) -> None:
        dataset = xarray.open_zarr("mirrormesh://data/retired.zarr", consolidated=False)
        self.assertRaisesRegex(RetiredError, "wrong calibration", dataset.load)
        mapper = self.fs.get_mapper("data/retired.zarr")
        self.assertRaises(RetiredError, mapper.get, "depth/c/0/0")
        self.assertRaises(RetiredError, lambda: "depth/c/0/0" in mapper)
        self.assertRaises(RetiredError, mapper.getitems, ["depth/c/0/0", "depth/c/3/3"], on_error="omit")
        self.assertEqual(list(mapper.getitems(["depth/c/0/1", "depth/c/3/3"], on_error="omit")), ["depth/c/3/3"])

    def test_unknown_epoch_is_not_an_absent_file(self) -> None:
        future = fsspec.filesystem("mirrormesh", epoch=self.fs.epoch + 1_000_000)
        for method in (future.cat_file, future.exists, future.find):
            self.assertRaisesRegex(UnavailableError, "newest epoch", method, "data/large.bin")

    def test_listings_and_globs(self) -> None:
        self.assertIn("data", self.fs.ls("/", detail=False))
        self.assertEqual(self.fs.ls("data/table", detail=False), PARTITIONS)
        self.assertEqual(self.fs.ls("data/empty", detail=False), ["data/empty"])
        self.assertEqual(self.fs.find("data/empty", withdirs=True), ["data/empty"])
        self.assertEqual(self.fs.glob("mirrormesh://**/*.parquet"), PARTITION_FILES)
        self.assertEqual(self.fs.glob("data/table/year=202[56]/*"), PARTITION_FILES[1:])
        self.assertEqual(self.fs.glob("absent/*") + self.fs.glob("absent/**"), [])
        for root in ("", "data/table"):
            expected = self.fs.find(root, maxdepth=100, withdirs=True, detail=True)
            self.assertEqual(self.fs.find(root, withdirs=True, detail=True), expected)
        self.assertEqual(self.fs.info("data/large.bin")["sha256"], hashlib.sha256(LARGE_CONTENT).hexdigest())

    def test_special_names_are_exact(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            self.fs.get("data/names/", directory, recursive=True)
            actual = {path.name: path.read_bytes() for path in Path(directory).iterdir()}
        self.assertEqual(actual, {name: name.encode() for name in SPECIAL_NAMES})

    def test_get_names_its_copies_as_fsspec_does(self) -> None:
        cases: list[tuple[Any, str, dict[str, Any]]] = [
            (source, destination, {"recursive": True, **options})
            for source in ("data/table", "data/table/", "mirrormesh://data/names", "data/table/year=202[56]")
            for destination in ("", "new", "new/")
            for options in ({}, {"maxdepth": 2})
        ]
        cases += [("data/**/*.parquet", "new", {}), ([*PARTITION_FILES, "data/large.bin"], "flat/", {})]
        for source, destination, options in cases:
            trees = []
            for get in (fsspec.AbstractFileSystem.get, type(self.fs).get):
                with tempfile.TemporaryDirectory() as directory:
                    get(self.fs, source, f"{directory}/{destination}", **options)
                    paths = Path(directory).rglob("*")
                    trees.append({path.relative_to(directory): path.is_file() and path.read_bytes() for path in paths})
            self.assertTrue(trees[0] and trees[0] == trees[1], f"{source=} {destination=} {options=}")

    def test_get_of_many_files_keeps_correct_ones_and_raises_local_errors(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            callback = fsspec.Callback()
            self.fs.get("data/names/", directory, recursive=True, callback=callback)
            self.assertEqual((callback.value, callback.size), (len(SPECIAL_NAMES) + 1,) * 2)
            correct, modified, *_ = (Path(directory, name) for name in SPECIAL_NAMES)
            inode = correct.stat().st_ino
            modified.write_bytes(b"modified")
            with modified.open("rb") as descriptor:
                self.fs.get("data/names/", directory, recursive=True)
                self.assertEqual((correct.stat().st_ino, descriptor.read()), (inode, modified.name.encode()))
            self.assertRaises(NotADirectoryError, self.fs.get, "data/names/", f"{correct}/inner", recursive=True)
            self.assertRaises(FileNotFoundError, self.fs.get, ["data/empty", "data/absent"], f"{directory}/")
            paths = ["data/empty", "data/retired.zarr/depth/c/0/0"]
            self.assertRaises(RetiredError, self.fs.get, paths, f"{directory}/")

    def test_ranges_equal_slices(self) -> None:
        for path, content in {"data/names/100%.txt": b"100%.txt", "data/empty": b""}.items():
            for start, end in itertools.product([None, 0, 3, numpy.int64(5), 8, 20, -2, -20], repeat=2):
                self.assertEqual(self.fs.cat_file(path, start, end), content[start:end], f"{path=} {start=} {end=}")

    def test_many_ranges_equal_slices(self) -> None:
        contents = {"data/names/100%.txt": b"100%.txt", "data/empty": b"", "/data/large.bin": LARGE_CONTENT}
        offsets: list[Any] = [None, 0, numpy.int64(5), 8, -2, -20]
        ranges = list(itertools.product([*contents, "data", "data/absent", "data/zz"], offsets, offsets))
        results = self.fs.cat_ranges(*map(list, zip(*ranges, strict=True)))
        for (path, start, end), actual in zip(ranges, results, strict=True):
            is_expected = actual == contents[path][start:end] if path in contents else type(actual) is FileNotFoundError
            self.assertTrue(is_expected, f"{path=} {start=} {end=}")
        expected = {f"data/names/{name}": name.encode() for name in SPECIAL_NAMES}
        self.assertEqual(self.fs.cat("data/names", recursive=True), expected)
        self.assertEqual(self.fs.cat_ranges([], [], []), [])
        for paths in (["data/empty", ""], ["data/../empty"]):
            self.assertRaises(ValueError, self.fs.cat_ranges, paths, 0, None)
        self.assertRaisesRegex(ValueError, "pathCount=1", self.fs.cat_ranges, ["data/empty"], [0, 0], None)

    def test_file_reads_and_seeks(self) -> None:
        generator = random.Random(2)
        with self.fs.open("data/large.bin") as file:
            self.assertTrue(b"".join(file) == LARGE_CONTENT)
            for _ in range(30):
                offset = file.seek(generator.randrange(len(LARGE_CONTENT)))
                for length in generator.choices([0, 1, 5000, 70_000, 600_000], k=5):
                    self.assertTrue(file.read(length) == LARGE_CONTENT[offset:][:length], f"{offset=} {length=}")
                    offset += length

    def test_invalid_use_names_the_cause(self) -> None:
        for method in (self.fs.cat_file, self.fs.open, self.fs.ls):
            self.assertRaisesRegex(FileNotFoundError, "data/absent", method, "data/absent")
        self.assertRaises(IsADirectoryError, self.fs.open, "data")
        self.assertRaisesRegex(ValueError, "segment", self.fs.cat_file, "data/../empty")
        self.assertRaisesRegex(ValueError, "path", self.fs.cat_file, "a" * 100_000)
        self.assertRaisesRegex(OSError, "read-only", self.fs.pipe_file, "data/new", b"")
        self.assertRaisesRegex(OSError, "read-only", self.fs.rm, "data/empty")
        self.assertRaisesRegex(ValueError, "epoch=0", fsspec.filesystem, "mirrormesh", epoch=0)
        self.assertRaisesRegex(ArchiveError, "absent.json", fsspec.filesystem, "mirrormesh", archive="absent.json")
