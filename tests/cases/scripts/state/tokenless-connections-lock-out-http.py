"""With no token, someone opens 4,000 TCP connections to the binary port of an engine that may open 4,096
files, and says nothing. Right: tenants' HTTP appends on new connections are served, as their binary ones
are. The control opens 1,000.
"""

import socket
import time

from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster
from kit.wire import Wire

TIMEOUT_S = 5  # It must run out before the engine drops the silent connections, after 10 s.


def main():
    with SecuredCluster(open_files=4096) as c:
        token, silent = c.tenant("b/"), []
        for _number in range(1000 if CONTROL else 4000):
            silent.append(socket.create_connection(("127.0.0.1", c.engine.port)))
        time.sleep(1)
        statuses, binary, kept = [], 0, []
        for _ in range(20):
            # It goes on opening them, so that no place stays free.
            silent += [socket.create_connection(("127.0.0.1", c.engine.port)) for _ in range(5)]
            time.sleep(0.05)
            statuses.append(
                c.engine.http(token).call("POST", "/v1/records", b"x", tag="b/1", timeout=TIMEOUT_S)[0]
            )
            kept.append(Wire(c.engine.port, token))
            binary += kept[-1].refusal is not None
        failed = [status for status in statuses if status != 201]
        return (
            not failed and not binary,
            f"{len(failed)} of 20 HTTP appends failed {sorted(set(failed))}, and {binary} of 20 binary "
            f"connections were refused",
        )


verdict(*main())
