"""Starts ``mirrormesh bridge``, which downloads and verifies, and keeps connections to it.

Each Python process has one bridge for each archive file. The bridge exits when its standard input
closes, so no other process may hold that pipe.

An interrupt inside Popen.poll or Popen.wait can leave a lock held, so no request calls them.
"""

import hashlib
import hmac
import json
import os
import secrets
import socket
import subprocess
import sys
import threading
import warnings
import weakref
from collections.abc import Mapping
from contextlib import ExitStack, suppress
from pathlib import Path

from mirrormesh._command import BINARY_PATH
from mirrormesh._response import Response, receive_bytes
from mirrormesh.errors import ArchiveError, UnavailableError

MAX_IDLE_CONNECTION_COUNT = 64
MAX_REQUEST_BYTES = 256 << 20
EXIT_TIMEOUT_SECONDS = 10

_connections: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _stop_process(process: "subprocess.Popen[bytes]", connections: list[socket.socket], parent_pid: int) -> None:
    for descriptor in (process.stdin, process.stdout, *connections):
        if descriptor is not None:
            descriptor.close()
    if os.getpid() != parent_pid:
        process.returncode = 0  # A forked process is not the bridge's parent.
        return  # gevent's wait would ignore returncode, and run the parent's greenlets here.
    with suppress(subprocess.TimeoutExpired):
        process.wait(EXIT_TIMEOUT_SECONDS)


def _read_file_credentials() -> tuple[int, ...]:
    """Return what decides the owner and the mode of a new file. A bridge keeps those from its start."""
    if sys.platform == "win32":
        return ()
    try:
        umask = int(Path("/proc/self/status").read_bytes().partition(b"\nUmask:")[2].split()[0], 8)
    except (OSError, IndexError):
        umask = os.umask(0o077)  # A file that another thread creates meanwhile is private.
        os.umask(umask)
    return os.geteuid(), os.getegid(), umask


class Bridge:
    """One child process, which ends when nothing refers to this object. Its methods are thread-safe."""

    def __init__(self, flags: tuple[str, ...], archive_digest: bytes = b"") -> None:
        self.archive_digest = archive_digest
        self.is_usable = True
        self.file_credentials = _read_file_credentials()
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
        self._finalizer = weakref.finalize(self, _stop_process, self.process, self._idle_connections, os.getpid())
        _started_bridges.add(self)
        assert self.process.stdout is not None
        line = self.process.stdout.readline()
        if not line.startswith(b"{"):
            message = (line + self.process.communicate()[0]).decode(errors="replace").strip()
            raise ArchiveError(message or f"the mirrormesh process ended with exit_code={self.process.returncode}")
        self.endpoint = json.loads(line)

    def send_request(self, request: Mapping[str, object]) -> Response:
        """Send request on an idle or new connection, and wait until its response begins."""
        request_id = secrets.randbits(63)
        line = json.dumps({**request, "id": request_id}, ensure_ascii=False).encode() + b"\n"
        if len(line) > MAX_REQUEST_BYTES:
            raise ValueError(f"too many paths: request_bytes={len(line)} exceeds limit={MAX_REQUEST_BYTES}")
        with ExitStack() as on_failure:
            try:
                connection = on_failure.enter_context(self._idle_connections.pop())
            except IndexError:
                connection = on_failure.enter_context(socket.socket())
                self._connect_socket(connection)
            connection.sendall(line)
            if not connection.recv(1, socket.MSG_PEEK):
                raise UnavailableError("the mirrormesh process closed the connection")
            on_failure.pop_all()
        return Response(connection, request_id, self._release_connection)

    def close(self) -> None:
        """Close this process's pipes and idle connections to the bridge, and wait for it to exit."""
        self.is_usable = False
        self._finalizer()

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


_started_bridges: weakref.WeakSet[Bridge] = weakref.WeakSet()
_bridges: dict[tuple[str, ...], Bridge] = {}
_bridges_lock = threading.RLock()  # gevent's Popen calls os.fork, whose handlers take it again.


def _hash_archive_file(flags: tuple[str, ...]) -> bytes:
    paths = [flag.removeprefix("--archive=") for flag in flags if flag.startswith("--archive=")]
    try:
        return b"".join(hashlib.sha256(Path(path).read_bytes()).digest() for path in paths)
    except OSError as error:
        raise ArchiveError(f"read the archive file: {error}") from error


def get_bridge(flags: tuple[str, ...]) -> Bridge:
    """Return a bridge that has these command line flags and has read the archive file's current content."""
    with _bridges_lock:
        while True:  # The second iteration detects a change of the file during the start.
            digest, bridge = _hash_archive_file(flags), _bridges.get(flags)
            if bridge is not None and bridge.is_usable and bridge.archive_digest == digest:
                return bridge
            try:
                _bridges[flags] = Bridge(flags, digest)
            except OSError as error:
                raise UnavailableError(f"start the mirrormesh process: {error}") from error


def reraise_callers_timeout(error: Exception) -> None:
    """A signal handler's TimeoutError has no errno. As an OSError, it would pass for a missing file."""
    if isinstance(error, TimeoutError) and error.errno is None:
        raise UnavailableError(f"the caller's timeout ended the request: {error}") from error


class Session:
    """Sends requests for one archive, and replaces its bridge after a failure or a fork."""

    def __init__(self, flags: tuple[str, ...], archive_id: str | None) -> None:
        """The default archive_id is that of the archive file. Otherwise the first request reads the file."""
        self._flags = flags
        self._bridge: Bridge | None = None
        self._has_warned = False
        self.archive_id: str = archive_id or self._get_bridge().endpoint["archive_id"]

    def send_request(self, **request: object) -> Response:
        """The caller closes the response."""
        if request["operation"] == "save":
            while (bridge := self._get_bridge()).file_credentials != _read_file_credentials():
                bridge.is_usable = False
        for _ in range(2):
            bridge = self._get_bridge()
            try:
                response = bridge.send_request({**request, "archive_id": self.archive_id})
            except (OSError, UnavailableError) as error:
                reraise_callers_timeout(error)
                bridge.is_usable = False
                failure = error
            else:
                if request["operation"] != "refresh":  # Its caller names the epoch.
                    response.on_unconfirmed = self.warn_unconfirmed
                return response
        raise UnavailableError(f"contact the mirrormesh process: {failure}") from failure

    def warn_unconfirmed(self, subject: str = "the newest epoch") -> None:
        """Warn once, or each time if the caller has made that warning an error."""
        if not self._has_warned:
            cause = "the server that answered is cut off from the voters, so a file may have been retired since"
            warnings.warn(f"{subject} is unconfirmed: {cause}", stacklevel=5)
            self._has_warned = True

    def _get_bridge(self) -> Bridge:
        bridge = self._bridge
        if bridge is None or not bridge.is_usable:
            bridge = self._bridge = get_bridge(self._flags)
        return bridge


def _reset_after_fork() -> None:
    _bridges_lock.release()
    for connection in _connections:
        connection.close()  # Reading it would take bytes from the parent's response.
    for bridge in list(_started_bridges):
        bridge.close()


if sys.platform != "win32":
    os.register_at_fork(
        before=_bridges_lock.acquire, after_in_parent=_bridges_lock.release, after_in_child=_reset_after_fork
    )
