"""Callers on slow links are fetching pages over HTTP, which fills the engine's room for answers. A consumer
then takes ten jobs over HTTP, with `attempts=1`. It may get them, or an error. But after `not_applied` the
take must have had no effect, so a later take must get them. The control has no slow callers.
"""

import json
import socket
import time
from urllib.parse import urlsplit

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import Engine, small_cluster


def begin_slow_read(url, tag, slow):
    """Whether the engine had room for the page. The caller has yet to take it."""
    parts, caller = urlsplit(url), socket.socket()
    caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)  # As on Ethernet, so buffers are as small.
    caller.connect((parts.hostname, parts.port))
    caller.sendall(f"GET /v1/records?tag={tag} HTTP/1.1\r\nHost: {parts.netloc}\r\n\r\n".encode())
    slow.append(caller)
    return caller.recv(12).endswith(b"200")


with small_cluster(engines=1, **{"engine-loops": 1}, set=["engine.memory=32MiB"]) as c:
    node = c.nodes("engine")[0]
    client, http = metalog.Client(node["address"]), Engine(node["http"])
    for tag, count, size in ("large", 3, 1_000_000), ("medium", 1, 200_000):
        for _ in range(count):
            client.append(tag, bytes(size))
    for name in (f"labels{n}" for n in range(5)):
        for _n in range(10):
            status, _ = http.call("POST", "/v1/queues/put", json.dumps("x" * 50_000), name=name)
            given(status == 201, f"a put gave {status}")
        slow = []
        for tag in [] if CONTROL else ["large", "medium"]:
            while len(slow) < 300 and begin_slow_read(node["http"], tag, slow):
                pass
        status, first = http.call("POST", "/v1/queues/take", name=name, max=10, lease=1, attempts=1)
        for caller in slow:
            caller.close()
        if status != 200:
            break
    if status == 200 or first["outcome"] != "not_applied":
        verdict(True, f"the take gave {status}, with {len(first.get('jobs', []))} jobs")
    time.sleep(2)
    _, second = http.call("POST", "/v1/queues/take", name=name, max=10, attempts=1, wait=3)
    size = http.get("/v1/queues", name=name)[1]
verdict(
    len(second["jobs"]) == 10,
    f"a take gave {status} {first}; the next got {len(second['jobs'])} of 10 jobs; {size}",
)
