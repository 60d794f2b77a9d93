"""With no token, 4,000 connections each begin a TLS hello that claims 128 KiB, and send no more. Right: each
costs the engine no more than the 64 KiB that it reckons with. In the control the hellos claim 512 bytes.
"""

import socket
import time

from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster, offer

COUNT = 4000
claimed = (512 if CONTROL else 128 << 10).to_bytes(3, "big")
with SecuredCluster() as c:
    before = c.engine.memory_mib()
    crowd = [socket.create_connection(("127.0.0.1", c.engine.port)) for _ in range(COUNT)]
    for connection in crowd:
        offer(connection, b"\x16\x03\x01\x00\x04\x01" + claimed)
    time.sleep(5)
    grown = c.engine.memory_mib() - before
verdict(grown * 1024 < COUNT * 64, f"the engine grew by {grown} MiB")
