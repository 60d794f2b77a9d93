"""A valid chunked HTTP request with an empty body, whose last two bytes arrive one by one, must be answered
(or refused). No node may die of it. The control sends those two bytes together.
"""

import os
import socket
import time

from kit.callers import summary
from kit.case import CONTROL, verdict
from kit.local import Cluster, Engine


def main():
    with Cluster(engines=1) as c:
        nodes, seen = c.nodes(), {}
        for role in "engine", "storage", "sequencer":
            node = next(n for n in nodes if n["role"] == role)
            host, port = node["http"].removeprefix("http://").split(":")
            pieces = [
                b"GET /healthz HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n",
                b"0\r\n",
            ]
            with socket.create_connection((host, int(port)), timeout=5) as stream:
                try:
                    for piece in pieces + ([b"\r\n"] if CONTROL else [b"\r", b"\n"]):
                        stream.sendall(piece)
                        time.sleep(0.2)
                    stream.recv(100)
                except OSError:
                    pass
            time.sleep(1)
            dead = Engine(node["http"]).get("/healthz")[0] == 0
            with open(os.path.join(c.dir, "logs", node["name"] + ".log"), errors="replace") as log:
                why = [line.strip()[-40:] for line in log if "Assertion" in line]
            seen[role] = dead, f"died {why}" if dead else "lives"
        return summary(seen)


wrong, saw = main()
verdict(not wrong, saw)
