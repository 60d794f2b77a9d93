"""A tenant with `--rate 5` lists workflows and schedules over HTTP for 3 s each. "`--rate` counts calls a
second over all engines, and further calls get `overloaded`." Right: at most 60 of each succeed. With
--control it reads a tag.
"""

import time

from kit.case import CONTROL, finish
from kit.secured import SecuredCluster

CALLS = [
    ("GET", "/v1/workflows", {"state": "ended"}),
    ("GET", "/v1/schedules", {}),
    ("DELETE", "/v1/schedules", {"prefix": "acme/report/"}),
]

with SecuredCluster() as c:
    http = c.engine.http(c.token("--tenant", "acme", "--read", "acme/", "--append", "acme/"))
    c.cli("quota", "set", "acme", "--rate", 5, *c.target())
    time.sleep(1)
    findings = []
    for method, path, query in [("GET", "/v1/records", {"tag": "acme/1"})] if CONTROL else CALLS:
        end, count = time.monotonic() + 3, 0
        while time.monotonic() < end and count < 5000:
            count += http.call(method, path, timeout=0.5, **query)[0] == 200
        findings.append(
            (f"{method} {path}", count <= 60, f"{count} calls succeeded in 3 s, with a rate of 5")
        )
    finish(findings)
