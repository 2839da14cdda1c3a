"""Later epochs, worker processes, and the lifetime of the bridge process."""

import multiprocessing
import os
import pickle
import socket
import subprocess
import sys
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any
from unittest import mock

import fsspec
import numpy
import xarray
from fixtures import LARGE_CONTENT, SPARSE_VALUES, publish_files, run_publisher_command

from mirrormesh import RetiredError, UnavailableError
from mirrormesh._bridge import Bridge, get_bridge

# Prints the process ID of its bridge, and forks a process that outlives it until standard input closes.
FORKING_PROGRAM = """
import os, sys, fsspec
from mirrormesh._bridge import get_bridge
bridge = get_bridge(fsspec.filesystem("mirrormesh")._flags)
if os.fork() == 0:
    print(bridge.process.pid, flush=True)
sys.stdin.read()
"""

# Its Popen calls os.fork, as that of gevent does.
FORKING_POPEN_PROGRAM = """
import os, subprocess, fsspec
class ForkingPopen(subprocess.Popen):
    def __init__(self, *arguments, **options):
        if os.fork() == 0:
            os._exit(0)
        super().__init__(*arguments, **options)
subprocess.Popen = ForkingPopen
fsspec.filesystem("mirrormesh").cat_file("data/empty")
"""


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the condition is false after 60 s")
        time.sleep(0.01)


def is_running(pid: int) -> bool:
    state = subprocess.run(["ps", "-o", "state=", "-p", str(pid)], capture_output=True, check=False).stdout
    return state[:1] not in (b"", b"Z")


def check_first_version(fs: Any, file: Any) -> None:
    assert fs.cat("versions/*") == {"versions/replaced": b"first", "versions/deleted": b"deleted"}
    assert file.read() == LARGE_CONTENT[400_000:]


class ProcessTest(unittest.TestCase):
    def test_copies_stay_on_the_epoch(self) -> None:
        publish_files("versions", {"replaced": b"first", "deleted": b"deleted"})
        fs = fsspec.filesystem("mirrormesh")
        publish_files("versions", {"replaced": b"second", "added": b"added"})
        newer = fsspec.filesystem("mirrormesh")
        self.assertEqual(newer.cat("versions/*"), {"versions/replaced": b"second", "versions/added": b"added"})
        self.assertNotEqual(newer.__dask_tokenize__(), fs.__dask_tokenize__())
        self.assertEqual(fsspec.AbstractFileSystem.from_json(fs.to_json()).epoch, fs.epoch)
        self.assertEqual(pickle.loads(pickle.dumps(fs)), fs)

        with fs.open("data/large.bin") as file:
            file.read(200_000)
            file.read(200_000)  # The second sequential read leaves a prefetch in progress.
            for context in (multiprocessing.get_context("fork"), multiprocessing.get_context("spawn")):
                worker = context.Process(target=check_first_version, args=(fs, file))
                worker.start()
                worker.join()
                self.assertEqual(worker.exitcode, 0, context)
            check_first_version(fs, file)

    def test_later_change_never_makes_a_file_absent(self) -> None:
        publish_files("later", {"deleted": b"deleted later", "retired": b"retired later"})
        fs = fsspec.filesystem("mirrormesh")
        self.assertEqual(len(fs.cat("later/*")), 2)  # Fills the caches.
        publish_files("later", {"retired": b"retired later"})
        run_publisher_command("retire", "later/retired", "--reason", "withdrawn")
        self.assertEqual(fs.cat_file("later/deleted"), b"deleted later")
        self.assertRaisesRegex(RetiredError, "withdrawn", fs.cat_file, "later/retired")

    def test_name_like_a_hash_is_a_path(self) -> None:
        run_publisher_command("publish", __file__, "--as", "/blake3:name")
        self.assertEqual(len(fsspec.filesystem("mirrormesh").cat_file("blake3:name")), os.path.getsize(__file__))

    def test_dask_workers_read_zarr(self) -> None:
        dataset = xarray.open_zarr("mirrormesh://data/sparse.zarr", consolidated=False)
        with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool:
            actual = dataset["depth"].compute(scheduler="processes", pool=pool)
        numpy.testing.assert_array_equal(actual.values, SPARSE_VALUES)

    def test_bridge_ends_with_a_killed_parent(self) -> None:
        arguments = [sys.executable, "-c", FORKING_PROGRAM]
        with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
            assert parent.stdout is not None
            bridge_pid = int(parent.stdout.readline())
            self.assertTrue(is_running(bridge_pid))
            self.assertNotEqual(os.getpgid(bridge_pid), os.getpgid(parent.pid), "Ctrl-C would reach the bridge")
            parent.kill()
            wait_until(lambda: not is_running(bridge_pid))

    def test_fork_and_replacement_need_no_lock_of_popen(self) -> None:
        fs = fsspec.filesystem("mirrormesh")
        process: Any = get_bridge(fs._flags).process
        with process._waitpid_lock:  # An interrupt inside Popen.poll leaves this lock held.
            worker = multiprocessing.get_context("fork").Process(target=fs.cat_file, args=("data/empty",))
            worker.start()
            self.addCleanup(worker.kill)
            worker.join(60)
            self.assertEqual(worker.exitcode, 0)
            process.kill()
            wait_until(lambda: not is_running(process.pid))
            self.assertEqual(fs.cat_file("data/large.bin", 0, 10), LARGE_CONTENT[:10])

    def test_bridge_starts_if_popen_runs_the_fork_handlers(self) -> None:
        subprocess.run([sys.executable, "-c", FORKING_POPEN_PROGRAM], check=True, timeout=60)

    def test_callers_timeout_ends_the_request_and_keeps_the_bridge(self) -> None:
        fs = fsspec.filesystem("mirrormesh")
        bridge = get_bridge(fs._flags)
        with mock.patch.object(Bridge, "send_request", side_effect=TimeoutError("deadline")) as send_request:
            self.assertRaisesRegex(UnavailableError, "deadline", fs.cat_file, "data/large.bin")
        self.assertEqual((send_request.call_count, bridge.is_usable), (1, True))

    def test_callers_timeout_in_a_listing_ends_glob_and_walk(self) -> None:
        fs = fsspec.filesystem("mirrormesh")
        fs.info("data")
        with mock.patch.object(type(fs), "_list_entries", side_effect=TimeoutError("deadline")):
            self.assertRaisesRegex(UnavailableError, "deadline", fs.glob, "data/*.bin")
            self.assertRaisesRegex(UnavailableError, "deadline", list, fs.walk("data"))

    def test_killed_bridge_is_replaced(self) -> None:
        fs = fsspec.filesystem("mirrormesh")
        process = get_bridge(fs._flags).process
        process.kill()
        process.wait()
        self.assertEqual(fs.cat_file("data/large.bin", 0, 10), LARGE_CONTENT[:10])

    def test_listener_without_the_secret_receives_no_request(self) -> None:
        bridge = Bridge(())
        self.addCleanup(bridge.close)
        with socket.create_server(("127.0.0.1", 0)) as mock_listener, ThreadPoolExecutor() as executor:
            bridge.endpoint["port"] = mock_listener.getsockname()[1]
            response = executor.submit(bridge.send_request, {"operation": "refresh"})
            with mock_listener.accept()[0] as connection:
                connection.sendall(connection.recv(len(bridge.endpoint["client_secret"]), socket.MSG_WAITALL))
                self.assertEqual(connection.recv(1), b"")
            self.assertRaisesRegex(UnavailableError, "is not the mirrormesh process", response.result)

    def test_client_without_the_secret_receives_nothing(self) -> None:
        endpoint = get_bridge(()).endpoint
        with socket.create_connection(("127.0.0.1", endpoint["port"])) as connection:
            connection.sendall(b"A" * len(endpoint["client_secret"]))
            self.assertEqual(connection.recv(1), b"")
