"""An engine has 4,096 files. Five clients of one tenant each keep 1,000 calls of `unschedule` going, for one
prefix that has no schedule. "An engine keeps part of its memory and connections free for other tenants."
Right: meanwhile another tenant can use HTTP, and have a workflow run. With --control the calls ask for a
queue's size.
"""

import os
import threading
import time

import metalog
from kit.case import CONTROL, given, option, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster
from metalog import request, workflow

CALL = (
    request.api("GET", "/v1/queues", {"name": "acme/labels"})
    if CONTROL
    else request.api("DELETE", "/v1/schedules", {"prefix": "acme/report/"})
)

handler = Handler()
with SecuredCluster(functions={"shop/": handler.url}, open_files=option("--files", 4096)) as c:
    shop = c.tenant("shop/")
    handler.serve(c.client(shop), {"shop/": lambda context, _: "done"})

    def run(id):
        try:
            with c.client(shop) as client:
                workflow.start(client, id, None)
                return workflow.result(client, id, timeout=10)
        except (metalog.MetalogError, TimeoutError) as error:
            return str(error)

    given(run("shop/0") == "done", "no workflow runs")
    acme = c.token("--tenant", "acme", "--read", "acme/", "--append", "acme/")

    def call():
        client = c.client(acme, timeout=60)
        for _ in range(200):
            client.gather([CALL] * 1000)

    for _ in range(5):
        threading.Thread(target=call, daemon=True).start()
    time.sleep(3)
    files = len(os.listdir(f"/proc/{c.engine.process.pid}/fd"))
    statuses = [c.engine.http(shop, timeout=3).call("GET", "/v1/tail")[0] for _ in range(20)]
    result = run("shop/1")
    verdict(
        set(statuses) == {200} and result == "done",
        f"the engine had {files} open files; {statuses.count(200)} of the other tenant's 20 HTTP "
        f"calls succeeded "
        f"{set(statuses)}; its workflow: {result}",
    )
