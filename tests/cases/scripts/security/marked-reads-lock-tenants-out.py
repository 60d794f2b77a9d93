"""One tenant opens 3,000 blocking HTTP reads that carry a `mark`, as docs/http.md advises, on an engine
that may open 4,096 files. Right: that tenant gets 429 past its share, and other tenants are served, by HTTP
and by the binary protocol. The control sends the same reads without the mark.
"""

import os
import socket
import time

from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, offer, raw_get
from kit.wire import Wire


def main():
    files = int(os.environ.get("FILES", 4096))  # With a larger limit it opens more reads.
    with SecuredCluster(open_files=files) as c:
        token, others = c.tenant("a/"), [c.tenant(f"b{n}/") for n in range(20)]
        first = c.engine.http(token)
        given(first.call("GET", "/v1/tail")[0] == 200, "no tail")
        mark = "" if CONTROL else "&mark=" + first.last_headers["Metalog-Mark"]
        held = []
        for number in range(files * 3000 // 4096):
            held.append(socket.create_connection(("127.0.0.1", c.engine.http_port)))
            offer(held[-1], raw_get(f"/v1/records?tag=a/{number}&wait=600{mark}", token))
            if number % 20 == 0:
                time.sleep(0.005)
        time.sleep(2)
        used = len(os.listdir(f"/proc/{c.engine.process.pid}/fd"))
        statuses, refusals, kept = [], [], []
        for number, other in enumerate(others):
            kept.append(c.engine.http(other))
            statuses.append(kept[-1].call("POST", "/v1/records", b"x", tag=f"b{number}/1")[0])
            kept.append(Wire(c.engine.port, other))
            refusals += [kept[-1].refusal] * (kept[-1].refusal is not None)
        failed = [status for status in statuses if status != 201]
        return not failed and not refusals, (
            f"the engine has {used} of {files} files open; of 20 other tenants, {len(failed)} failed an "
            f"HTTP append "
            f"{sorted(set(failed))} and {len(refusals)} couldn't connect {sorted(set(refusals))}"
        )


verdict(*main())
