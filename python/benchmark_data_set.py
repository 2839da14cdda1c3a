"""Times one way in which a new process reads a directory of $MIRRORMESH_ARCHIVE, without Python's imports.

Usage: python -P benchmark_data_set.py DIRECTORY cat|cat_ranges|get|glob [OUTPUT_DIRECTORY]
"""

import sys
import time
from collections.abc import Callable

from mirrormesh.filesystem import MirrorMeshFileSystem


def measure_case(directory: str, name: str, output_directory: str = "") -> None:
    start = time.perf_counter()
    fs = MirrorMeshFileSystem()
    cases: dict[str, Callable[[], object]] = {
        "cat": lambda: fs.cat(directory, recursive=True),
        "cat_ranges": lambda: fs.cat_ranges(fs.find(directory), 0, None),
        "get": lambda: fs.get(f"{directory}/", output_directory, recursive=True),
        "glob": lambda: fs.get(f"{directory}/**", output_directory),
    }
    result = cases[name]()
    print(f"{name:10} {directory:8} {time.perf_counter() - start:6.3f} s")
    del result  # Freeing it is not timed.


if __name__ == "__main__":
    measure_case(*sys.argv[1:])
