"""A function (or its gateway) gives a valid, empty, chunked answer, whose last five bytes arrive as
`0\\r\\n`, `\\r` and `\\n`. No engine may end. With --control they arrive together.
"""

import os
import socket
import threading
import time
from pathlib import Path

from kit.case import CONTROL, given, verdict
from kit.local import Engine, small_cluster

listener, calls = socket.create_server(("127.0.0.1", 0)), []


def answer(caller):
    caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    try:
        while caller.recv(65536):
            calls.append(1)
            for piece in (
                b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n",
                *([b"0\r\n\r\n"] if CONTROL else [b"0\r\n", b"\r", b"\n"]),
            ):
                caller.sendall(piece)
                time.sleep(0.05)
    except OSError:
        pass


def accept():
    while True:
        threading.Thread(target=answer, args=(listener.accept()[0],), daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
with small_cluster(engines=2, function=f"ship/=http://127.0.0.1:{listener.getsockname()[1]}/") as c:
    urls = c.urls()
    c.run("workflows", "start", "ship/1")
    time.sleep(8)
    given(calls, "the function wasn't called")
    alive = sum(Engine(url).get("/healthz")[0] != 0 for url in urls)
    aborts = sum(
        "n >= 5" in Path(os.path.join(c.dir, "logs", f"engine{n}.log")).read_text() for n in range(2)
    )
    verdict(
        alive == 2,
        f"after {len(calls)} calls, {alive} of 2 engines are alive, and {aborts} logged Beast's assertion",
    )
