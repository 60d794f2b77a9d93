"""As marked-reads-lock-tenants-out, but through the SDK's `api`, on one connection. One tenant has 15,000
blocking reads that carry a `mark`, on an engine that may open 4,096 files. That tenant may be refused past
its share, but other tenants must be served, by HTTP and by the binary protocol. The control sends the reads
without the mark.
"""

import asyncio
import os
import time

import metalog
from kit.callers import Background
from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused
from metalog import request

FILES = 4096


async def wait_for_records(at, token, mark):
    client = metalog.AsyncClient(at, token=token)
    reads = [
        request.api("GET", "/v1/records", {"tag": f"a/{n}", "mark": mark}, wait=600) for n in range(15_000)
    ]
    await asyncio.gather(*map(client.call, reads), return_exceptions=True)


with SecuredCluster(open_files=FILES) as c:
    token, others = c.tenant("a/"), [c.tenant(f"b{n}/") for n in range(10)]
    first = c.engine.http(token)
    given(first.call("GET", "/v1/tail")[0] == 200, "no tail")
    mark = None if CONTROL else first.last_headers["Metalog-Mark"]
    Background(lambda: asyncio.run(wait_for_records(c.engine.endpoint, token, mark)))
    time.sleep(4)
    used = len(os.listdir(f"/proc/{c.engine.process.pid}/fd"))
    by_http = [
        c.engine.http(t, 5).call("POST", "/v1/records", b"x", tag=f"b{n}/1")[0] for n, t in enumerate(others)
    ]
    by_sdk = [
        refused(lambda n=n, t=t: c.client(t, timeout=3).append(f"b{n}/1", "x")) for n, t in enumerate(others)
    ]
    alive = c.engine.alive()
verdict(
    set(by_http) == {201} and not any(by_sdk),
    f"the engine (alive: {alive}) had {used} of {FILES} files open; other tenants' appends gave "
    f"{by_http} over "
    f"HTTP, and through the SDK the errors {by_sdk}",
)
