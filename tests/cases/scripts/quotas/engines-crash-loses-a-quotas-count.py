"""A tenant with a quota appends 1 MiB three times, and its engine is killed just after each answer. Right:
the quota counts all three. --control: the engine is killed two seconds later.
"""

import time

from kit.case import CONTROL, MIB, until, verdict
from kit.secured import SecuredCluster

with SecuredCluster() as c:
    c.cli("quota", "set", "a", "--stored", "8MiB", "--prefix", "a/", *c.target())
    token = c.token("--append", "a/", "--tenant", "a")
    for _ in range(3):
        time.sleep(1)
        with c.client(token) as client:
            client.append("a/1", b"x" * MIB)
            time.sleep(2 * CONTROL)
            c.engine.stop()
        c.engine.start()
        c.await_health()

    def counted():
        return c.engine.http(c.root).call("GET", "/v1/quotas")[1]["quotas"][0]["usage"]["stored_bytes"]

    verdict(until(lambda: counted() >= 3 * MIB, 8), f"{counted() / MIB:.1f} of 3 MiB are counted")
