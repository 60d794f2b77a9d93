"""One tenant opens 1,000 connections to an engine of 4 loops, asks for ten pages of 4 MiB on each, and
reads none. Right: the engine stays below twice its engine.memory of 256 MiB. The control asks for pages of
a small tag.
"""

from kit.case import CONTROL, MIB, until, verdict
from kit.secured import SecuredCluster, offer
from kit.wire import Wire, read_body, request


def main():
    with SecuredCluster(engine_loops=4) as c:
        token = c.tenant("a/")
        client = c.client(token)
        for _ in range(5):
            client.append("a/1", b"x" * (100 if CONTROL else MIB))
        wires = [Wire(c.engine.port, token, receive_buffer=4096) for _ in range(1000)]
        for wire in wires:
            offer(wire.socket, request(5, 1, read_body("a/1"), timeout_ms=60000) * 10)
        until(lambda: not c.engine.alive() or c.engine.memory_mib() > 2000, 12)
        peak = c.engine.memory_mib() if c.engine.alive() else None
        return (
            peak is not None and peak < 512,
            f"the engine's memory reached {peak} MiB, with engine.memory at 256 MiB",
        )


verdict(*main())
