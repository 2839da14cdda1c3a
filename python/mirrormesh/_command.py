"""The ``mirrormesh`` command, which runs the binary in this package."""

import os
import signal
import sys

BINARY_PATH = os.path.join(os.path.dirname(__file__), "mirrormesh.exe" if sys.platform == "win32" else "mirrormesh")


def run_command() -> None:
    """Run the binary with the arguments of this process, and exit with its exit code."""
    arguments = [BINARY_PATH, *sys.argv[1:]]
    if sys.platform == "win32":
        import subprocess

        signal.signal(signal.SIGINT, lambda *_: None)  # The binary receives Ctrl-C too.
        sys.exit(subprocess.call(arguments))
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Python ignores it, which exec preserves.
    os.execv(BINARY_PATH, arguments)
