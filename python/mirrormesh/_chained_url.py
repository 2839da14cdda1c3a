"""Access to the storage options of a chained URL, which fsspec does not pass to _get_kwargs_from_urls."""

from types import FrameType
from typing import Any


def get_chained_options(caller: FrameType, protocol: str, option_names: tuple[str, ...]) -> dict[str, Any] | None:
    """Return the options for protocol if caller is fsspec's parser of a chained URL, and otherwise None.

    They include the top-level ones in option_names, which only the outermost file system would receive, and ignore.
    """
    if (caller.f_globals.get("__name__"), caller.f_code.co_name) != ("fsspec.core", "_un_chain"):
        return None
    arguments = caller.f_locals
    if "::" not in arguments.get("path", "") or "kwargs" not in arguments:
        return None
    if "::" in arguments["path"].partition(f"{protocol}://")[2]:
        raise ValueError(f'fsspec splits url={arguments["path"]!r} at "::"; pass such a path to fs.open or fs.cat')
    options = arguments["kwargs"]
    return {name: options[name] for name in option_names if name in options} | dict(options.get(protocol, {}))
