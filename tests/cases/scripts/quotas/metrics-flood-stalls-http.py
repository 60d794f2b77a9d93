"""With no token, 5,000 connections each send 20 requests for /metrics to an engine of 4 loops. Right: a
tenant's HTTP appends meanwhile all succeed, each within 1 s. The control floods /healthz in the same way.
"""

import socket
import time

from kit.callers import Bystander
from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster, offer, raw_get


def main():
    with SecuredCluster(engine_loops=4) as c:
        tenant = c.engine.http(c.tenant("b/"))
        flood = [socket.create_connection(("127.0.0.1", c.engine.http_port)) for _ in range(5000)]
        with Bystander(lambda: tenant.call("POST", "/v1/records", b"x", tag="b/1")[0] == 201) as bystander:
            for connection in flood:
                offer(connection, raw_get("/healthz" if CONTROL else "/metrics") * 20)
            time.sleep(10)
        return bystander.longest < 1 and not bystander.failures, str(bystander)


verdict(*main())
