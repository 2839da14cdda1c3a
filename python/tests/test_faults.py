"""A failure is never reported as an absent file. Each class needs the fault that it names."""

import time
import unittest
import warnings
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pandas
import xarray

from mirrormesh import ArchiveError, UnavailableError, VerificationError


class LostChunkTest(unittest.TestCase):
    """No server stores data/lost.zarr/depth/c/0/0."""

    def test_chunk_is_not_filled(self) -> None:
        depth = xarray.open_zarr("mirrormesh://data/lost.zarr", consolidated=False)["depth"]
        self.assertEqual(float(depth[39, 39]), 7)
        self.assertRaisesRegex(ArchiveError, "depth/c/0/0", depth.load)


class WrongBytesTest(unittest.TestCase):
    """Every server sends wrong bytes."""

    def test_read_fails_verification(self) -> None:
        with fsspec.open("mirrormesh://data/table.csv.gz") as file:
            self.assertRaises(VerificationError, file.read)


class NoQuorumTest(unittest.TestCase):
    """Half of the voters are down. table/a has the tag table/v1."""

    def test_cited_version_warns_once(self) -> None:
        deadline = time.monotonic() + 60
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always")
            while not caught and time.monotonic() < deadline:  # The last certificate outlasts the quorum.
                epoch = fsspec.filesystem("mirrormesh").epoch
                time.sleep(0.1)
        for options in ({}, {"epoch": epoch}, {"tag": "table/v1"}):
            with self.subTest(options), warnings.catch_warnings(record=True) as caught:
                warnings.simplefilter("always")
                fs = fsspec.filesystem("mirrormesh", **options)
                self.assertEqual([fs.cat_file("table/a"), fs.cat_file("table/a")], [b"first"] * 2)
                self.assertEqual(sum("unconfirmed" in str(warning.message) for warning in caught), 1)


class OutageTest(unittest.TestCase):
    """Every server is down."""

    def test_no_method_reports_absence(self) -> None:
        fs = fsspec.filesystem("mirrormesh", epoch=1)
        for method in (fs.cat_file, fs.exists, fs.isfile, fs.isdir, fs.find, lambda path: list(fs.walk(path))):
            self.assertRaises(UnavailableError, method, "data")
        self.assertRaises(UnavailableError, fs.glob, "data/*")
        self.assertRaises(UnavailableError, pandas.read_parquet, "mirrormesh://data/table")

    def test_no_cache_reports_absence(self) -> None:
        with ThreadPoolExecutor(12) as executor:
            results = []
            for protocol in ("simplecache", "filecache", "blockcache"):
                fs, path = fsspec.url_to_fs(f"{protocol}::mirrormesh://data", mirrormesh={"epoch": 1})
                results += [executor.submit(method, path) for method in (fs.exists, fs.isfile)]
                results += [executor.submit(fs.cat, [path], on_error=action) for action in ("omit", "return")]
        self.assertEqual([type(result.exception()) for result in results], [UnavailableError] * 12)
