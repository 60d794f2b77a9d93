"""Plain use: 3,000 HTTP callers wait on one tag, a record of 1 MiB arrives, and all of them read their
answers at once. Right: with engine.memory at 32 MiB, the engine grows by less than 80 MiB (64, and some
slack). In the control the record has 256 bytes.
"""

import selectors
import socket
import time

from kit.case import CONTROL, MIB, verdict
from kit.secured import SecuredCluster, raw_get


def main():
    with SecuredCluster(settings={"engine.memory": "32MiB"}) as c:
        token, selector = c.tenant("a/"), selectors.DefaultSelector()
        for _ in range(3000):
            caller = socket.create_connection(("127.0.0.1", c.engine.http_port))
            caller.sendall(raw_get("/v1/records?tag=a/1&wait=30", token))
            selector.register(caller, selectors.EVENT_READ)
        time.sleep(2)
        before = c.engine.memory_mib()
        c.client(token).append("a/1", b"x" * (256 if CONTROL else MIB))
        while events := selector.select(2):
            for key, _ in events:
                if not key.fileobj.recv(MIB):
                    selector.unregister(key.fileobj)
        peak = c.engine.memory_mib()
        return (
            peak - before < 80,
            f"the engine had {before} MiB with the callers waiting, and reached {peak} MiB, with "
            f"engine.memory at 32 MiB",
        )


verdict(*main())
