"""Starts ``mirrormesh bridge``, which downloads and verifies, and keeps connections to it.

Each Python process has one bridge for each archive. The bridge exits when its standard input
closes, so no other process may hold that pipe.
"""

import atexit
import hmac
import json
import os
import socket
import subprocess
import sys
import threading
import weakref
from collections.abc import Mapping
from contextlib import ExitStack

from mirrormesh._command import BINARY_PATH
from mirrormesh._response import Response, receive_bytes
from mirrormesh.errors import ArchiveError, UnavailableError

MAX_IDLE_CONNECTION_COUNT = 64
MAX_REQUEST_BYTES = 64 << 10

_connections: weakref.WeakSet[socket.socket] = weakref.WeakSet()


class Bridge:
    """One child process. Its methods are thread-safe."""

    def __init__(self, flags: tuple[str, ...]) -> None:
        # In its own process group, the child survives a Ctrl-C that only interrupts a statement.
        self.process = subprocess.Popen(
            [BINARY_PATH, "bridge", *flags],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            start_new_session=True,
            creationflags=getattr(subprocess, "CREATE_NO_WINDOW", 0),
        )
        self._idle_connections: list[socket.socket] = []
        assert self.process.stdout is not None
        line = self.process.stdout.readline()
        if not line.startswith(b"{"):
            message = (line + self.process.communicate()[0]).decode(errors="replace").strip()
            raise ArchiveError(message or f"the mirrormesh process ended with exit_code={self.process.returncode}")
        self.endpoint = json.loads(line)

    def send_request(self, request: Mapping[str, object]) -> Response:
        """Send request on an idle or new connection."""
        line = json.dumps(request, ensure_ascii=False).encode() + b"\n"
        if len(line) > MAX_REQUEST_BYTES:
            raise ValueError(f"the path is too long: request_bytes={len(line)} exceeds limit={MAX_REQUEST_BYTES}")
        with ExitStack() as on_failure:
            try:
                connection = on_failure.enter_context(self._idle_connections.pop())
            except IndexError:
                connection = on_failure.enter_context(socket.socket())
                self._connect_socket(connection)
            connection.sendall(line)
            on_failure.pop_all()
        return Response(connection, self._release_connection)

    def close(self) -> None:
        """Close this process's pipes and idle connections to the bridge, and wait for it to exit."""
        for descriptor in (self.process.stdin, self.process.stdout, *self._idle_connections):
            if descriptor is not None:
                descriptor.close()
        self.process.wait()  # Returns at once in a forked process, which is not the bridge's parent.

    def _connect_socket(self, connection: socket.socket) -> None:
        _connections.add(connection)
        port, expected_secret = self.endpoint["port"], self.endpoint["server_secret"].encode()
        connection.settimeout(None)  # The bridge applies the timeouts.
        connection.connect(("127.0.0.1", port))
        connection.sendall(self.endpoint["client_secret"].encode())
        if not hmac.compare_digest(receive_bytes(connection, len(expected_secret)), expected_secret):
            raise UnavailableError(f"the listener on port={port} is not the mirrormesh process")

    def _release_connection(self, connection: socket.socket) -> None:
        if len(self._idle_connections) < MAX_IDLE_CONNECTION_COUNT:
            self._idle_connections.append(connection)
        else:
            connection.close()


_bridges: dict[tuple[str, ...], Bridge] = {}
_bridges_lock = threading.Lock()


def get_bridge(flags: tuple[str, ...]) -> Bridge:
    """Return the running bridge that has these command line flags, starting one if necessary."""
    with _bridges_lock:
        if flags in _bridges and _bridges[flags].process.poll() is not None:
            _bridges.pop(flags).close()
        if flags not in _bridges:
            _bridges[flags] = Bridge(flags)
        return _bridges[flags]


def send_request(flags: tuple[str, ...], **request: object) -> Response:
    """Send request to the bridge that has flags. The caller closes the response."""
    try:
        return get_bridge(flags).send_request(request)
    except OSError as error:
        raise UnavailableError(f"contact the mirrormesh process: {error}") from error


@atexit.register
def _close_bridges() -> None:
    while _bridges:
        _, bridge = _bridges.popitem()
        bridge.close()


def _reset_after_fork() -> None:
    _bridges_lock.release()
    for connection in _connections:
        connection.close()  # Reading it would take bytes from the parent's response.
    _close_bridges()


if sys.platform != "win32":
    os.register_at_fork(
        before=_bridges_lock.acquire, after_in_parent=_bridges_lock.release, after_in_child=_reset_after_fork
    )
