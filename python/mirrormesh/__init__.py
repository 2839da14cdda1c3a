"""Verified reads of a mirrormesh archive, through fsspec's ``mirrormesh://`` protocol.

This module does not import fsspec, because the ``mirrormesh`` command starts through it.
"""

from mirrormesh.errors import ArchiveError, RetiredError, UnavailableError, VerificationError

__all__ = ["ArchiveError", "RetiredError", "UnavailableError", "VerificationError"]
