"""Measures a machine's bare network, disk and processor, with work that never passes through a node."""

import contextlib
import mmap
import os
import socket
import threading
import time
from collections import defaultdict
from pathlib import Path
from random import Random

_PORT = 7298
_GAP_S = 0.02
_SYNCS = 100
_BLOCK_BYTES = 4096


def answer_echoes() -> None:
    listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    listener.bind(("", _PORT))

    def serve() -> None:
        while True:
            with contextlib.suppress(OSError):
                listener.sendto(*listener.recvfrom(64))

    threading.Thread(target=serve, daemon=True).start()


def round_trips_ms(hosts: list[str], until: float) -> dict[str, list[float]]:
    """Sends datagrams to random ones of the hosts, until that Unix time. Unanswered ones are left out."""
    addresses = {host: (socket.gethostbyname(host), _PORT) for host in hosts}
    random = Random()
    samples = defaultdict(list)
    while time.time() < until:
        host = random.choice(hosts)
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as asker, contextlib.suppress(OSError):
            asker.settimeout(0.5)
            began = time.monotonic()
            asker.sendto(b"echo", addresses[host])
            asker.recv(64)
            samples[host].append(round(1000 * (time.monotonic() - began), 2))
        time.sleep(_GAP_S)
    return samples


def syncs_ms(folder: Path) -> list[float]:
    """Durable writes of one block, in place and past the page cache, as a log makes them."""
    path = folder / "probe"
    file = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DSYNC | os.O_DIRECT)
    path.unlink()
    samples = []
    with mmap.mmap(-1, _BLOCK_BYTES) as aligned_block:
        for _ in range(1 + _SYNCS):
            began = time.monotonic()
            os.pwrite(file, aligned_block, 0)
            samples.append(round(1000 * (time.monotonic() - began), 3))
    os.close(file)
    return samples[1:]


def fixed_work_ms() -> float:
    """Shows how this processor compares with the other machines'."""
    began = time.monotonic()
    sum(range(5_000_000))
    return round(1000 * (time.monotonic() - began), 1)
