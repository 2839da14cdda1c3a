"""A correction to xarray, whose Dask keys for a URL do not depend on the epoch that the URL selected."""

import inspect
import secrets
import sys
from functools import wraps
from typing import Any


def _may_use_protocol(value: Any, protocol: str) -> bool:
    """Report whether value names protocol at any depth, or Kerchunk references, whose targets are not visible here."""
    if isinstance(value, str):
        return value == protocol or any(name in value for name in (f"{protocol}://", "reference://", "reference::"))
    if isinstance(value, dict):
        return protocol in value or _may_use_protocol(tuple(value.values()), protocol)
    return isinstance(value, list | tuple) and any(_may_use_protocol(item, protocol) for item in value)


def install_xarray_guard(protocol: str) -> None:
    """Give each dataset that is opened from a URL of protocol its own Dask keys, if xarray has been imported.

    xarray creates the file system before it computes the keys, so the constructor of the former calls this in time.
    """
    module: Any = sys.modules.get("xarray.backends.api")
    original = getattr(module, "_chunk_ds", None)
    if original is None or hasattr(original, "guarded_protocol") or not inspect.getfullargspec(original).varkw:
        return

    @wraps(original)
    def chunk_dataset(*args: Any, **extra_tokens: Any) -> Any:
        if _may_use_protocol((args, extra_tokens), protocol):
            extra_tokens[f"{protocol}_token"] = secrets.token_hex(16)
        return original(*args, **extra_tokens)

    vars(chunk_dataset)["guarded_protocol"] = protocol
    module._chunk_ds = chunk_dataset
