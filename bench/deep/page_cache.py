"""Keeps storage's files out of the page cache, which could otherwise hold much of a scaled-down log."""

import contextlib
import os
import subprocess
import threading
from pathlib import Path

EVICT_EVERY_S = 0.1
EVICTIONS_FOR_A_COUNT = 20


class Evictor(threading.Thread):
    """`most_bytes` is the most that it has found in the cache just before an eviction."""

    def __init__(self, folders: list[Path]) -> None:
        super().__init__(daemon=True)
        self.folders = folders
        self.most_bytes = 0
        self.stopped = threading.Event()

    def run(self) -> None:
        evictions = 0
        while not self.stopped.wait(EVICT_EVERY_S):
            files = [
                f"{at}/{name}" for top in self.folders for at, _, names in os.walk(top) for name in names
            ]
            if evictions % EVICTIONS_FOR_A_COUNT == 0:
                self.most_bytes = max(self.most_bytes, cached_bytes(files))
            for file in files:
                evict(file)
            evictions += 1

    def stop(self) -> None:
        self.stopped.set()
        self.join()


def cached_bytes(files: list[str]) -> int:
    """It skips a file that has gone meanwhile."""
    command = ["fincore", "--bytes", "--noheadings", "--output", "RES", *files]
    return sum(map(int, subprocess.run(command, capture_output=True, check=False).stdout.split()))


def evict(file: str) -> None:
    with contextlib.suppress(FileNotFoundError), open(file, "rb", buffering=0) as opened:
        os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
