"""`--read '$workflows/'` shows "the IDs, states, timers and hashed labels of all tenants' workflows, but not
their data", and functions need the admin right. Right: such a token of `shop/` reads neither the input and
labels of `payroll/`'s scheduled workflows, nor its function's URL. With --control the token lacks that right.
"""

import re

from kit.case import CONTROL, given, until, verdict
from kit.secured import SecuredCluster, refused
from metalog import workflow

with SecuredCluster() as c:
    root = c.client()
    url = "http://127.0.0.1:1/run?code=SECRET-ACCESS-CODE"
    c.cli("functions", "register", "payroll/", url, *c.target())
    payroll = c.client(c.tenant("payroll/"))
    workflow.schedule(
        payroll, "payroll/poll/", "* * * * * *", "SECRET-IBAN", labels={"person": "SECRET-NAME"}
    )
    given(until(lambda: next(workflow.schedules(payroll)).last, 30), "the schedule started nothing")
    token = c.token("--read", "shop/", *([] if CONTROL else ["--read", "$workflows/"]))
    shop = c.client(token)
    given(refused(lambda: list(workflow.schedules(shop, "payroll/"))) == "forbidden", "it may list them")
    given(c.engine.http(token).call("GET", "/v1/functions")[0] == 403, "it may list the functions")

    tags, records = [], []
    refused(lambda: tags.extend(it.tag for it in shop.held("$workflows/")))
    refused(lambda: records.extend(shop.read(prefix="$workflows/").records))
    for tag in tags:
        refused(lambda tag=tag: records.extend(shop.read(tag).records))
    seen = {
        f"{word.decode()} in {it.tag}" for it in records for word in re.findall(rb"SECRET[-\w]+", it.data)
    }
    verdict(not seen, f"the token of shop/ read {sorted(seen) or 'nothing of the other tenant'}")
