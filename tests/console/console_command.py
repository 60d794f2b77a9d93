"""Runs `metalog console`."""

import contextlib
import subprocess
from collections.abc import Iterator

from local_cluster import METALOG
from watching import PATIENCE_S


@contextlib.contextmanager
def console_command(*flags: str) -> Iterator[str]:
    """Gives the address that it prints."""
    command = [METALOG, "console", "--no-open", f"--timeout={PATIENCE_S}", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield process.stdout.readline().split()[-1]
            assert process.poll() is None, "it has ended by itself"
        finally:
            process.terminate()
