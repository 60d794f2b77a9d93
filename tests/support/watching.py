"""Waiting for a local cluster's nodes, and asking them over HTTP."""

import os
import signal
import time
import urllib.error
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

# It only keeps a broken test from hanging.
PATIENCE_S = 120


def eventually(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"waited in vain until {what}")
        time.sleep(0.05)


def pause(pid: int) -> None:
    """Returns once all its threads have stopped, which is later than when the signal is sent."""
    os.kill(pid, signal.SIGSTOP)
    threads = Path(f"/proc/{pid}/task")
    eventually("it has stopped", lambda: all(") T " in it.read_text() for it in threads.glob("*/stat")))


def fetch(url: str) -> tuple[int, str]:
    """The status is 0 if nothing listens."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=PATIENCE_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return 0, ""


def metrics(urls: list[str]) -> dict[str, float]:
    """Each metric's sum over these nodes and their loops, by its name after `metalog_`."""
    sums: dict[str, float] = defaultdict(float)
    for url in urls:
        status, text = fetch(f"{url}/metrics")
        if status != 200:
            raise OSError(f"{url} gave no metrics")
        for line in text.splitlines():
            if line and not line.startswith("#"):
                name, value = line.rsplit(" ", 1)
                sums[name.partition("{")[0].removeprefix("metalog_")] += float(value)
    return sums
