"""Checks S3 clients against a mesh.

`s3_clients.py write DIRECTORY` adds a partitioned Parquet table and a sparse Zarr array to DIRECTORY.
`s3_clients.py check DIRECTORY ENDPOINT` expects DIRECTORY to be published as `tree`,
and the archive to have the file `chunks/kept`, the retired file `chunks/retired` and the retired directory `withdrawn`.
"""

import sys
import unittest
from pathlib import Path

import boto3
import botocore
import botocore.config
import duckdb
import numpy
import pandas
import pyarrow.dataset
import pyarrow.fs
import s3fs
import xarray

TABLE = pandas.DataFrame({"value": range(90), "year": [2024, 2025, 2026] * 30})
GRID = numpy.array([1.0, 2.0, numpy.nan, numpy.nan, 5.0, 6.0])


def write_datasets(directory: Path) -> None:
    TABLE.to_parquet(directory / "table", partition_cols=["year"])
    dataset = xarray.Dataset({"height": ("x", GRID)})
    dataset.to_zarr(directory / "grid.zarr", encoding={"height": {"chunks": (2,)}}, consolidated=False)


class S3ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = Path(sys.argv[2])
        self.endpoint = sys.argv[3]
        paths = [path for path in directory.rglob("*") if path.is_file()]
        self.files = {f"tree/{path.relative_to(directory)}": path.read_bytes() for path in paths}
        config = botocore.config.Config(signature_version=botocore.UNSIGNED)
        self.client = boto3.client("s3", endpoint_url=self.endpoint, region_name="us-east-1", config=config)
        self.storage_options = {"anon": True, "endpoint_url": self.endpoint}

    def test_boto3_lists_every_key_in_pages(self) -> None:
        self.assertEqual([bucket["Name"] for bucket in self.client.list_buckets()["Buckets"]], ["files"])
        self.client.head_bucket(Bucket="files")
        for operation in ("list_objects", "list_objects_v2"):
            paginator = self.client.get_paginator(operation)
            options = {"Bucket": "files", "Prefix": "tree/", "PaginationConfig": {"PageSize": 3}}
            keys = list(paginator.paginate(**options).search("Contents[].Key"))
            self.assertEqual(keys, sorted(self.files))
            result = paginator.paginate(Delimiter="/", **options).build_full_result()
            expected = {f"tree/{key.split('/')[1]}/" for key in keys if key.count("/") > 1}
            self.assertEqual([item["Prefix"] for item in result["CommonPrefixes"]], sorted(expected))
            self.assertEqual([item["Key"] for item in result["Contents"]], [key for key in keys if key.count("/") == 1])

    def test_boto3_reads_what_it_lists(self) -> None:
        for item in self.client.list_objects_v2(Bucket="files", Prefix="tree")["Contents"]:
            response = self.client.get_object(Bucket="files", Key=item["Key"], IfMatch=item["ETag"].strip('"'))
            self.assertEqual(response["Body"].read(), self.files[item["Key"]])
            head = self.client.head_object(Bucket="files", Key=item["Key"])
            self.assertEqual((head["ContentLength"], head["LastModified"]), (item["Size"], item["LastModified"]))

    def test_boto3_gets_typed_errors(self) -> None:
        for key in ("tree/absent", "tree/sizes", "tree/sizes/", "tree//empty"):
            with self.assertRaises(self.client.exceptions.NoSuchKey):
                self.client.get_object(Bucket="files", Key=key)
        with self.assertRaises(self.client.exceptions.NoSuchBucket):
            self.client.list_objects_v2(Bucket="dashboard")
        with self.assertRaisesRegex(self.client.exceptions.ClientError, "MethodNotAllowed"):
            self.client.put_object(Bucket="files", Key="tree/new", Body=b"data")
        with self.assertRaisesRegex(self.client.exceptions.ClientError, "NotImplemented"):
            self.client.list_object_versions(Bucket="files")

    def test_s3fs_globs_and_seeks(self) -> None:
        file_system = s3fs.S3FileSystem(**self.storage_options)
        self.assertTrue(file_system.isdir("files/tree/sizes"))
        self.assertFalse(file_system.exists("files/tree/absent"))
        self.assertEqual(len(file_system.glob("files/tree/sizes/102*")), 3)
        self.assertEqual(file_system.find("files/tree"), sorted(f"files/{key}" for key in self.files))
        key = "tree/sizes/8388609"
        self.assertEqual(file_system.cat_file(f"files/{key}", start=-8), self.files[key][-8:])

    def test_xarray_reads_sparse_zarr(self) -> None:
        self.assertNotIn("tree/grid.zarr/height/c/1", self.files)
        dataset = xarray.open_zarr("s3://files/tree/grid.zarr", storage_options=self.storage_options, consolidated=False)
        numpy.testing.assert_array_equal(dataset["height"], GRID)

    def read_retired_file_after_a_listing(self, use_listings_cache: bool) -> OSError:
        file_system = s3fs.S3FileSystem(**self.storage_options, use_listings_cache=use_listings_cache)
        self.assertEqual(file_system.ls("files/chunks"), ["files/chunks/kept"])
        with self.assertRaises(OSError) as raised:
            file_system.cat_file("files/chunks/retired")
        return raised.exception

    def test_retired_file_is_not_absent(self) -> None:
        self.assertNotIsInstance(self.read_retired_file_after_a_listing(False), FileNotFoundError)

    def test_retired_directory_is_neither_absent_nor_empty(self) -> None:
        file_system = s3fs.S3FileSystem(**self.storage_options, use_listings_cache=False)
        for read in (file_system.ls, file_system.find, file_system.info):
            with self.assertRaises(OSError) as raised:
                read("files/withdrawn")
            self.assertNotIsInstance(raised.exception, FileNotFoundError)
        self.assertFalse(file_system.exists("files/withdrawn/unwritten"))

    def test_retired_file_is_absent_with_the_listings_cache(self) -> None:
        """A limit in the threat model: s3fs answers from its cached listing, without a request."""
        self.assertIsInstance(self.read_retired_file_after_a_listing(True), FileNotFoundError)

    def test_pyarrow_keeps_partition_columns(self) -> None:
        file_system = pyarrow.fs.S3FileSystem(anonymous=True, endpoint_override=self.endpoint, region="us-east-1")
        table = pyarrow.dataset.dataset("files/tree/table", filesystem=file_system, partitioning="hive").to_table()
        self.assertEqual(table.sort_by("value").to_pydict(), TABLE.to_dict("list"))

    def test_duckdb_globs(self) -> None:
        """Uses s3fs, because DuckDB does not load conda-forge's unsigned httpfs extension."""
        database = duckdb.connect(config={"autoinstall_known_extensions": False, "autoload_known_extensions": False})
        database.register_filesystem(s3fs.S3FileSystem(**self.storage_options))
        rows = database.sql("SELECT value, year FROM 's3://files/tree/table/*/*.parquet' ORDER BY value").fetchall()
        self.assertEqual(rows, list(TABLE.itertuples(index=False)))


if __name__ == "__main__":
    if sys.argv[1] == "write":
        write_datasets(Path(sys.argv[2]))
    else:
        unittest.main(argv=sys.argv[:1])
