"""A kept-alive connection is idle for 115 s, and then sends an append in 8 s. Right: it is answered, or the
connection was closed while it was idle. It takes a little over two minutes. With --control the idle time is
5 s.
"""

import select
import socket
import time
from urllib.parse import urlsplit

from kit.case import CONTROL, given, verdict
from kit.local import small_cluster

with small_cluster() as c:
    link = socket.create_connection(("127.0.0.1", urlsplit(c.urls()[0]).port), timeout=20)
    link.sendall(b"GET /v1/tail HTTP/1.1\r\nHost: localhost\r\n\r\n")
    given(b" 200 " in link.recv(4096), "the first request failed")
    if select.select([link], [], [], 5 if CONTROL else 115)[0]:
        verdict(True, "the connection was closed while it was idle")
    began = time.monotonic()
    try:
        link.sendall(
            b"POST /v1/records?tag=scan/1 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 8000\r\n\r\n"
        )
        for _ in range(8):
            time.sleep(1)
            link.sendall(b"x" * 1000)
        answer = link.recv(4096).split(b"\r\n")[0].decode() or "the connection was closed"
    except OSError as error:
        answer = str(error)
    verdict(" 201 " in answer, f"{time.monotonic() - began:.0f} s after the request's first byte: {answer}")
