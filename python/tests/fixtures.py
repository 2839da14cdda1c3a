"""The data of the tests. Running this module publishes it in $MIRRORMESH_ARCHIVE.

test/mesh/python_test.go installs the wheel, starts the mesh, injects the faults and runs each test module.
"""

import random
import subprocess
import tempfile
from os import environ
from pathlib import Path

import numpy
import pandas
import xarray

LARGE_CONTENT = random.Random(1).randbytes((5 << 20) + 17)
TABLE = pandas.DataFrame({"value": range(3000), "year": numpy.repeat([2024, 2025, 2026], 1000)})
SPECIAL_NAMES = ["100%.txt", "a b#c.txt", "line\nbreak", "é\u2028.txt"]

# 3 of the 16 chunks of 10 by 10 values are stored.
SPARSE_VALUES = numpy.full((40, 40), numpy.nan)
SPARSE_VALUES[[0, 15, 39], [0, 25, 39]] = [1, 2, 3]


def run_publisher_command(*arguments: str) -> None:
    subprocess.run(["mirrormesh", *arguments, "--key", environ["PUBLISHER_KEY"]], check=True)


def write_files(directory: Path, contents: dict[str, bytes]) -> None:
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)


def publish_files(path: str, contents: dict[str, bytes]) -> None:
    """Make the archive's directory at path hold exactly contents."""
    with tempfile.TemporaryDirectory() as directory:
        write_files(Path(directory), contents)
        run_publisher_command("publish", directory, "--as", path, "--replace", "--delete")


def publish_fixtures(directory: Path) -> None:
    write_files(directory, {"large.bin": LARGE_CONTENT, "empty": b""})
    write_files(directory / "names", {name: name.encode() for name in SPECIAL_NAMES})
    TABLE.to_parquet(directory / "table", partition_cols=["year"], basename_template="part-{i}.parquet")
    TABLE.to_csv(directory / "table.csv.gz", index=False)
    xarray.Dataset({"depth": (("y", "x"), SPARSE_VALUES)}).to_netcdf(directory / "ocean.nc", engine="h5netcdf")
    for offset, name in enumerate(["sparse", "version2", "sharded", "retired", "lost"]):
        encoding = {"chunks": (10, 10)} | ({"shards": (20, 20)} if name == "sharded" else {})
        xarray.Dataset({"depth": (("y", "x"), SPARSE_VALUES + offset)}).to_zarr(
            directory / f"{name}.zarr",
            encoding={"depth": encoding},
            zarr_format=2 if name == "version2" else 3,
            consolidated=name == "version2",
        )
    run_publisher_command("publish", str(directory), "--as", "data")
    run_publisher_command(
        "retire", "data/retired.zarr/depth/c/0/0", "--reason", "wrong calibration", "--allow-partial-zarr"
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        publish_fixtures(Path(temporary_directory))
