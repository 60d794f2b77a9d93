"""Measures the network's own round trip under load, with datagrams that never pass through a node."""

import contextlib
import socket
import threading
import time
from random import Random

_PORT = 7298
_GAP_S = 0.05


def answer_echoes() -> None:
    listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    listener.bind(("", _PORT))

    def serve() -> None:
        while True:
            with contextlib.suppress(OSError):
                listener.sendto(*listener.recvfrom(64))

    threading.Thread(target=serve, daemon=True).start()


def round_trips_ms(hosts: list[str], until: float) -> list[float]:
    """Asks random ones of the hosts, until that Unix time. Unanswered echoes are left out."""
    addresses = [(socket.gethostbyname(host), _PORT) for host in hosts]
    random = Random()
    samples = []
    while time.time() < until:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as asker, contextlib.suppress(OSError):
            asker.settimeout(0.5)
            began = time.monotonic()
            asker.sendto(b"echo", random.choice(addresses))
            asker.recv(64)
            samples.append(round(1000 * (time.monotonic() - began), 2))
        time.sleep(_GAP_S)
    return samples
