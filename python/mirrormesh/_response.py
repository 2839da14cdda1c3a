"""Decodes the frames of one response of the bridge. docs/design/python.md specifies them."""

import io
import json
import socket
import struct
from collections.abc import Callable
from typing import Any

from mirrormesh.errors import ERROR_TYPES_BY_EXIT_CODE, ArchiveError, UnavailableError

FRAME_HEADER = struct.Struct(">cQQ")
SIZE_FRAME = b"S"
DATA_FRAME = b"D"


def receive_into(connection: socket.socket, buffer: memoryview) -> None:
    """Fill buffer from connection."""
    offset = 0
    while offset < len(buffer):
        try:
            byte_count = connection.recv_into(buffer[offset:])
        except OSError as error:
            raise UnavailableError(f"receive from the mirrormesh process: {error}") from error
        if byte_count == 0:
            raise UnavailableError("the mirrormesh process closed the connection")
        offset += byte_count


def receive_bytes(connection: socket.socket, length: int) -> bytearray:
    """Return exactly length bytes from connection."""
    data = bytearray(length)
    receive_into(connection, memoryview(data))
    return data


class Response:
    """Owns a connection until the status frame, and then passes it to release_connection. Not thread-safe."""

    def __init__(
        self, connection: socket.socket, request_id: int, release_connection: Callable[[socket.socket], None]
    ) -> None:
        self._connection = connection
        self._request_id = request_id
        self._release_connection = release_connection
        self._is_complete = False
        self._remaining_bytes = 0
        self._remaining_frame_bytes = 0

    def has_data(self) -> bool:
        """Report whether read_bytes can continue. It cannot after close, or in a forked process."""
        return not self._is_complete and self._connection.fileno() >= 0

    def read_bytes(self, max_length: int | None = None) -> bytes:
        """Return the next max_length bytes of a file's range, or all that remain if they are fewer."""
        self._wait_for_data()
        length = self._remaining_bytes if max_length is None else min(max_length, self._remaining_bytes)
        # BytesIO adopts this bytes object and returns it from getvalue, so the data is never copied.
        output = io.BytesIO(bytes(length))
        with output.getbuffer() as buffer:
            offset = 0
            while offset < length:
                if not self._wait_for_data():
                    raise ArchiveError(f"the response ended at offset={offset}, before length={length}")
                byte_count = min(self._remaining_frame_bytes, length - offset)
                with buffer[offset : offset + byte_count] as destination:
                    receive_into(self._connection, destination)
                self._remaining_frame_bytes -= byte_count
                offset += byte_count
        self._remaining_bytes -= length
        if self._remaining_bytes == 0:
            self._wait_for_data()  # Receives the status.
        return output.getvalue()

    def read_records(self) -> list[dict[str, Any]]:
        """Return the whole response, which is JSON Lines."""
        data = bytearray()
        while self._wait_for_data():
            data += receive_bytes(self._connection, self._remaining_frame_bytes)
            self._remaining_frame_bytes = 0
        return [json.loads(line) for line in data.splitlines()]

    def close(self) -> None:
        """Cancel the request unless it is complete."""
        if not self._is_complete:
            self._connection.close()

    def _wait_for_data(self) -> bool:
        """Advance to a data frame. Return False after a successful status, and raise any other."""
        while self._remaining_frame_bytes == 0 and not self._is_complete:
            kind, request_id, length = FRAME_HEADER.unpack(receive_bytes(self._connection, FRAME_HEADER.size))
            if request_id != self._request_id:
                raise ArchiveError(f"a frame has request_id={request_id}, expected {self._request_id}")
            if kind == SIZE_FRAME:
                self._remaining_bytes = length
            elif kind == DATA_FRAME:
                self._remaining_frame_bytes = length
            else:
                status = json.loads(receive_bytes(self._connection, length))
                self._is_complete = True
                self._release_connection(self._connection)
                if status["code"] != 0:
                    raise ERROR_TYPES_BY_EXIT_CODE.get(status["code"], ArchiveError)(status["message"])
        return not self._is_complete
