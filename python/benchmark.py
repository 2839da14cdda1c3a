"""Compares the installed package with `mirrormesh get`, alternately, and prints the times in milliseconds.

Usage: python benchmark.py TESTNET_DIRECTORY LARGE_FILE_MIB [RUN_COUNT]
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import fsspec
import numpy
import pandas
import xarray

durations_ms: dict[str, list[float]] = defaultdict(list)


def measure_read(name: str, read: Callable[[], object], expected: object) -> None:
    start = time.perf_counter()
    actual = read()
    durations_ms[name].append(1000 * (time.perf_counter() - start))
    if (actual.read_bytes() if isinstance(actual, Path) else actual) != expected:
        sys.exit(f"case={name!r} returned a wrong result")


def write_source(source: Path, large_file_bytes: int, run_count: int) -> None:
    (source / "large").write_bytes(os.urandom(large_file_bytes))
    for run_index in range(run_count):
        (source / f"small-{run_index}").write_bytes(os.urandom(16 << 10))
    table = pandas.DataFrame({"value": range(200_000), "part": numpy.repeat(range(20), 10_000)})
    table.to_parquet(source / "table", partition_cols=["part"])
    values = numpy.full((1000, 1000), numpy.nan)
    numpy.fill_diagonal(values, 1)
    xarray.Dataset({"v": (("y", "x"), values)}).to_zarr(source / "zarr", encoding={"v": {"chunks": (50, 50)}})


def measure_run(source: Path, output: Path, run_index: int) -> None:
    fs = fsspec.filesystem("mirrormesh")

    def run_get(path: str) -> Path:
        subprocess.run(["mirrormesh", "get", "-q", path, "-o", output / "get"], check=True)
        return output / "get"

    def copy_file(path: str) -> Path:
        fs.get_file(path, output / "copy")
        return output / "copy"

    def read_url(path: str) -> object:
        with fsspec.open(f"mirrormesh://{path}") as file:
            return file.read()

    def measure_file(label: str, name: str) -> None:
        path, expected = f"{source.name}/{name}", (source / name).read_bytes()
        measure_read(f"{label}: mirrormesh get", lambda: run_get(path), expected)
        measure_read(f"{label}: fs.cat_file", lambda: fs.cat_file(path), expected)
        measure_read(f"{label}: fs.get_file", lambda: copy_file(path), expected)
        measure_read(f"{label}: fsspec.open(URL)", lambda: read_url(path), expected)

    measure_file("16 KiB", f"small-{run_index}")
    measure_file("large", "large")
    url = f"mirrormesh://{source.name}"
    measure_read("Parquet, 20 partitions", lambda: len(pandas.read_parquet(f"{url}/table")), 200_000)
    measure_read("Zarr, 20 of 400 chunks", lambda: int(xarray.open_zarr(f"{url}/zarr", chunks=None)["v"].sum()), 1000)


def run_benchmark(testnet_directory: str, large_file_mib: str, run_count: str = "5") -> None:
    testnet = json.loads(Path(testnet_directory, "testnet.json").read_text())
    os.environ["MIRRORMESH_ARCHIVE"] = testnet["archive_file"]
    with tempfile.TemporaryDirectory() as directory:
        source = Path(directory)
        write_source(source, int(large_file_mib) << 20, int(run_count))
        key_file = testnet["publisher_key"]
        subprocess.run(["mirrormesh", "publish", source, "--as", source.name, "--key", key_file], check=True)
        for run_index in range(int(run_count)):
            with tempfile.TemporaryDirectory() as output:
                measure_run(source, Path(output), run_index)
    for name, values in durations_ms.items():
        print(f"{name:28} median {statistics.median(values):7.1f}  runs", *(f"{value:.0f}" for value in values))


if __name__ == "__main__":
    run_benchmark(*sys.argv[1:])
