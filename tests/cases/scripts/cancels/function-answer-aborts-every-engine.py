"""Any odd answer of a function is a failed call. Here the function's gateway answers one workflow's call in
chunks, with a trailer field of 70,000 bytes. (A header of that size fails the call cleanly.) Both engines
must live. --control: the trailer has 60,000 bytes.
"""

import os
import socket
import threading
from pathlib import Path

from kit.case import CONTROL, finish, given, until
from kit.local import Engine
from kit.workflows import World

ANSWER = (
    b"HTTP/1.1 500 Oops\r\nTransfer-Encoding: chunked\r\nTrailer: Stack\r\n\r\n4\r\noops\r\n0\r\nStack: "
    b"%s\r\n\r\n" % (b"x" * (60_000 if CONTROL else 70_000))
)
listener, calls = socket.create_server(("127.0.0.1", 0)), []


def answer(conn):
    with conn:
        while conn.recv(1 << 16).endswith(b"}"):
            calls.append(1)
            conn.sendall(ANSWER)


def serve():
    while True:
        threading.Thread(target=answer, args=(listener.accept()[0],), daemon=True).start()


threading.excepthook = lambda _: None
threading.Thread(target=serve, daemon=True).start()
with World(engines=2, function=f"=http://127.0.0.1:{listener.getsockname()[1]}/") as w:
    urls = w.urls()

    def dead():
        return sum(Engine(url).get("/healthz")[0] == 0 for url in urls)

    w.cli("workflows", "start", "shipment/1")
    given(until(lambda: calls), "the function wasn't called")
    until(lambda: dead() == len(urls), 12)
    logs = [
        os.path.join(folder, name)
        for folder, _, names in os.walk(os.path.join(w.dir, "logs"))
        for name in names
        if "engine" in name
    ]
    last = [
        line.strip()[-170:]
        for path in logs
        for line in Path(path).read_text(errors="replace").splitlines()
        if "ssert" in line or "terminate" in line or "what()" in line
    ]
    finish(
        [
            (
                "engines",
                dead() == 0,
                f"after {len(calls)} calls, {dead()} of {len(urls)} engines are dead {last[:2]}",
            )
        ]
    )
