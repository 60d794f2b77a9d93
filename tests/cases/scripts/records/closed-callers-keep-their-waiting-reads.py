"""With engine.memory at 16 MiB, a tenant makes 6,400 blocking HTTP reads, one after another. 31 of each 32
callers hang up, as functions that end do, so at most 232 are ever open. Right: the engine has about 200
reads in flight at the end, and the tenant's next blocking read is served. In the control all but the last
200 hang up.
"""

import socket
import time

from kit.case import CONTROL, until, verdict
from kit.secured import SecuredCluster, raw_get


def main():
    with SecuredCluster(settings={"engine.memory": "16MiB"}) as c:
        token, staying = c.tenant("a/"), []
        for group in range(200):
            callers = [socket.create_connection(("127.0.0.1", c.engine.http_port)) for _ in range(32)]
            for number, caller in enumerate(callers):
                caller.sendall(raw_get(f"/v1/records?tag=a/{group}.{number}&wait=600", token))
            time.sleep(0.02)
            stay = (32 if group >= 194 else 0) if CONTROL else 1
            staying += callers[:stay]
            for caller in callers[stay:]:
                caller.close()
        time.sleep(3)  # For the last of them to arrive.
        until(lambda: c.engine.metric("engine_reads_in_flight") < 2 * len(staying))
        calls, reads = c.engine.metric("http_calls"), c.engine.metric("engine_reads_in_flight")
        status = c.engine.http(token).call("GET", "/v1/records", tag="a/next", wait=0.2)[0]
        return reads < 2 * len(staying) and status == 200, (
            f"{len(staying)} callers are left and {calls:.0f} calls are open, and the engine has "
            f"{reads:.0f} reads in flight; the next blocking read got {status}"
        )


verdict(*main())
