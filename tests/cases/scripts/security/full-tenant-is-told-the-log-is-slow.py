"""A tenant has used up `--stored` and its reserve, so "further appends get `disk_full`". Right: `apply`,
`acquire` and `take` say so too, and name the quota. With --control it tries `append` and `put`.
"""

import time

import metalog
from kit.case import CONTROL, finish
from kit.secured import SecuredCluster

with SecuredCluster() as c:
    acme = c.client(c.token("--tenant", "acme", "--read", "acme/", "--append", "acme/"))
    c.cli("quota", "set", "acme", "--stored", "64KiB", "--prefix", "acme/", *c.target())
    time.sleep(1)
    labels = metalog.Queue(acme, "acme/labels")
    stock = metalog.State(acme, "acme/stock/", lambda count, more: (count + more, None), initial=0)
    labels.put("parcel 42")
    acme.append("acme/import", b"x" * 100_000)
    calls = {"append": lambda: acme.append("acme/1", b"x"), "put": lambda: labels.put("parcel 43")}
    if not CONTROL:
        press = metalog.Lock(acme, "acme/press")
        calls = {
            "apply": lambda: stock.apply("leeds", 1),
            "acquire": lambda: press.acquire(wait=0),
            "take": labels.take,
        }
    findings = []
    for name, call in calls.items():
        try:
            findings.append((name, True, call()))
        except metalog.MetalogError as error:
            findings.append((name, "quota" in str(error), error))
    finish(findings)
