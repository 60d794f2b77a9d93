"""A tenant with a quota of 1 MiB appends 30 MB with timeouts of 10 ms, while the storage node is paused.

Right: afterwards it has stored little more than its quota, and the quota counts all of that.
With --control the node isn't paused.
"""

import signal
import time

from kit.case import CONTROL, MIB, send_signal, verdict
from kit.secured import SecuredCluster

with SecuredCluster(shards=1) as c:
    c.cli("quota", "set", "acme", "--stored", "1MiB", "--prefix", "acme/", *c.target())
    token = c.token("--tenant", "acme", "--read", "acme/", "--append", "acme/")
    http, paused = c.engine.http(token), [] if CONTROL else [c.storage[0].process]
    c.client(token).append("acme/first", "x")
    send_signal(signal.SIGSTOP, *paused)
    for number in range(300):
        key = {"Idempotency-Key": str(number)}
        http.call("POST", "/v1/records", bytes(100_000), key, tag="acme/t", timeout=0.01)
    send_signal(signal.SIGCONT, *paused)
    time.sleep(10)
    stored = sum(len(it.data) for it in c.client().records("acme/t"))
    [quota] = c.engine.http(c.root).call("GET", "/v1/quotas")[1]["quotas"]
    counted = quota["usage"]["stored_bytes"]
    verdict(stored < 1.5 * MIB and stored <= counted, f"{stored} bytes are stored, and {counted} counted")
