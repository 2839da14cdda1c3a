"""The failures of a read. Only a proven absence is a FileNotFoundError."""


class ArchiveError(Exception):
    """A request failed, and the path may exist.

    This is not an OSError: fsspec and Zarr 2 treat every OSError as a missing file, and would
    omit a directory or substitute the fill value.
    """


class RetiredError(ArchiveError):
    """The archive's owner has retired the file."""


class UnavailableError(ArchiveError):
    """No server gave an answer. A later attempt may succeed."""


class VerificationError(ArchiveError):
    """No server gave a valid answer, and at least one gave a false one."""


ERROR_TYPES_BY_EXIT_CODE: dict[int, type[Exception]] = {
    2: ValueError,
    3: FileNotFoundError,
    4: RetiredError,
    5: UnavailableError,
    6: VerificationError,
}
