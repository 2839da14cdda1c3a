"""A correction to xarray, whose Dask keys for a URL do not depend on the epoch that the URL selected."""

import inspect
import secrets
import sys
from functools import wraps
from typing import Any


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
        if any(isinstance(argument, str) and f"{protocol}://" in argument for argument in args):
            extra_tokens[f"{protocol}_token"] = secrets.token_hex(16)
        return original(*args, **extra_tokens)

    vars(chunk_dataset)["guarded_protocol"] = protocol
    module._chunk_ds = chunk_dataset
