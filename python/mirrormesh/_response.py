"""Decodes the frames of one response of the bridge. docs/design/python.md specifies them."""

import io
import json
import socket
import struct
from collections.abc import Callable, Iterator
from typing import Any

from mirrormesh.errors import ERROR_TYPES_BY_EXIT_CODE, ArchiveError, UnavailableError

FRAME_HEADER = struct.Struct(">cQQ")
SIZE_FRAME = b"S"
DATA_FRAME = b"D"
MARK_FRAME = b"U"
ABSENCE_RECORD = b"A"
PATH_RECORD = b"P"
SAVED_RECORD = b"S"
RECORD_BUFFER_BYTES = 256 << 10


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
        self.on_unconfirmed: Callable[[], None] = lambda: None
        self._is_complete = False
        self._remaining_bytes = 0
        self._remaining_frame_bytes = 0

    def read_bytes(self, max_length: int | None = None) -> bytes:
        """Return the next max_length bytes of a file's range, or all that remain if they are fewer."""
        self._wait_for_data()
        length = self._remaining_bytes if max_length is None else min(max_length, self._remaining_bytes)
        # BytesIO adopts this bytes object and returns it from getvalue, so the data is never copied.
        output = io.BytesIO(bytes(length))
        with output.getbuffer() as buffer:
            offset = 0
            while offset < length:
                with buffer[offset:] as destination:
                    byte_count = self.read_into(destination)
                if byte_count == 0:
                    raise ArchiveError(f"the response ended at offset={offset}, before length={length}")
                offset += byte_count
        self._remaining_bytes -= length
        if self._remaining_bytes == 0:
            self._wait_for_data()  # Receives the status.
        return output.getvalue()

    def read_into(self, buffer: memoryview) -> int:
        """Receive data of one frame into buffer, and return its length, which is 0 only at the end."""
        self._wait_for_data()
        byte_count = min(self._remaining_frame_bytes, len(buffer))
        with buffer[:byte_count] as destination:
            receive_into(self._connection, destination)
        self._remaining_frame_bytes -= byte_count
        return byte_count

    def read_records(self) -> list[dict[str, Any]]:
        """Return the whole response, which is JSON Lines."""
        records: list[dict[str, Any]] = json.loads(b"[%b]" % b",".join(_ResponseStream(self).readall().splitlines()))
        return records

    def iterate_path_records(self) -> Iterator[tuple[bytes, int, bytes]]:
        """Yield the kind, the index of the path and the payload of each record of a response to many paths."""
        read = io.BufferedReader(_ResponseStream(self), RECORD_BUFFER_BYTES).read
        while header := read(FRAME_HEADER.size):
            kind, index, length = FRAME_HEADER.unpack(header)
            yield kind, index, read(length)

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
            elif kind == MARK_FRAME:
                self.on_unconfirmed()
            else:
                status = json.loads(receive_bytes(self._connection, length))
                self._is_complete = True
                self._release_connection(self._connection)
                if status["code"] != 0:
                    raise ERROR_TYPES_BY_EXIT_CODE.get(status["code"], ArchiveError)(status["message"])
        return not self._is_complete


class _ResponseStream(io.RawIOBase):
    """The data of a response. Its end is that of a successful response."""

    def __init__(self, response: Response) -> None:
        self._response = response

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        with memoryview(buffer) as view:
            return self._response.read_into(view)
