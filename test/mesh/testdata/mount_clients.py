"""Writes scientific formats to a directory, or checks that their libraries read them from a mount.

Usage: mount_clients.py write|read|read-retired DIRECTORY
"""

import sys
from pathlib import Path

import duckdb
import h5py
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xarray as xr
import zarr

VALUES = np.random.default_rng(1).integers(1, 1 << 40, size=(1024, 512))


def write_files(directory: Path) -> None:
    with h5py.File(directory / "values.h5", "w") as file:
        file.create_dataset("values", data=VALUES, chunks=(64, 64), compression="gzip")
    table = pa.table({"row": np.arange(VALUES.size), "value": VALUES.ravel()})
    pq.write_table(table, directory / "values.parquet", row_group_size=20_000)
    encoding = {"values": {"chunks": (128, 128)}}
    xr.Dataset({"values": (("y", "x"), VALUES)}).to_zarr(
        directory / "values.zarr", encoding=encoding, consolidated=False
    )
    np.save(directory / "values.npy", VALUES)


def check_files(directory: Path) -> None:
    with h5py.File(directory / "values.h5", "r") as file:
        np.testing.assert_array_equal(file["values"][700:705, 100:400], VALUES[700:705, 100:400])
        np.testing.assert_array_equal(file["values"][:], VALUES)
    query = "select sum(value) from read_parquet(?) where row between 300000 and 399999"
    actual = duckdb.execute(query, [str(directory / "*.parquet")]).fetchone()
    np.testing.assert_equal(actual, (VALUES.ravel()[300_000:400_000].sum(),))
    np.testing.assert_array_equal(pq.read_table(directory / "values.parquet")["value"], VALUES.ravel())
    np.testing.assert_array_equal(
        xr.open_dataset(directory / "values.zarr", engine="zarr", consolidated=False)["values"], VALUES
    )
    np.testing.assert_array_equal(np.load(directory / "values.npy", mmap_mode="r")[::-7], VALUES[::-7])


def check_retired_chunks(directory: Path) -> None:
    """The directory with rows 0 to 127 and the first chunk after it have been retired. Zarr fills an absent chunk with zeros."""
    array = zarr.open_array(directory / "values.zarr/values", mode="r")
    np.testing.assert_array_equal(array[256:], VALUES[256:])
    for row in (0, 128):
        with np.testing.assert_raises_regex(OSError, "Input/output error"):
            array[row, 0]


{"write": write_files, "read": check_files, "read-retired": check_retired_chunks}[sys.argv[1]](Path(sys.argv[2]))
