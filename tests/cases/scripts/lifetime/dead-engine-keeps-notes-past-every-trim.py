"""One of two engines dies, and the last function is removed. A script then runs a workflow by itself, to its
end. Right: trims take that workflow's result. --control: both engines live.
"""

import time

import metalog
from kit.case import CONTROL, until, verdict
from kit.handlers import Handler
from kit.local import small_cluster
from metalog import workflow

handler = Handler()
with small_cluster(engines=2) as c:
    first, second = c.nodes("engine")
    handler.serve(client := metalog.Client(first["address"]), {"ship/": lambda context, _: "shipped"})
    workflow.register(client, "ship/", handler.url)
    workflow.start(client, "ship/1")
    workflow.result(client, "ship/1", timeout=30)
    time.sleep(12)
    if not CONTROL:
        c.kill(second)
    workflow.unregister(client, "ship/")
    time.sleep(10)
    workflow.run(client, "report/1", lambda context, _: "the report")

    def has_result(tag):
        try:
            records = client.read(tag, backward=True, limit=1).records
        except metalog.Trimmed:
            return False
        return any(b"the report" in it.data for it in records)

    def keepers():
        client.trim(client.append("filler", "").seq + 1)
        return [it.tag for it in client.held("") if has_result(it.tag)]

    verdict(until(lambda: not keepers(), 45, 3), f"after the trims, the result is held by {keepers()}")
