"""On a cluster of 200 shards, a token that can only signal opens 30 connections, sends 15,000
`ListPartitions` requests (17 bytes each, which any token may send) on each, and reads nothing. Right: the
engine stays below twice its engine.memory of 256 MiB. The control sends as many requests for the tail.
"""

import contextlib
import time

from kit.callers import Bystander
from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster, refused
from kit.wire import Wire, read_body, request


def main():
    with SecuredCluster(shards=200) as c:
        token, other = c.token("--signal", "a/"), c.client(c.tenant("b/"))
        flood = (request(5, 1, read_body(limit=0)) if CONTROL else request(29, 1)) * 15000
        wires = [Wire(c.engine.port, token, receive_buffer=4096) for _ in range(30)]
        with Bystander(lambda: not refused(lambda: other.append("b/1", b"x"))) as bystander:
            for wire in wires:
                wire.socket.setblocking(False)
                with contextlib.suppress(OSError):
                    wire.socket.send(flood)
            time.sleep(6)
        peak = c.engine.memory_mib() if c.engine.alive() else None
        return (
            peak is not None and peak < 512,
            f"the engine's memory reached {peak} MiB, with engine.memory at 256 MiB; {bystander}",
        )


verdict(*main())
