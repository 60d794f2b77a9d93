"""Once held records take half of a loop's space, no further tag can be held, but held tags can grow, so that
workflows can end and give the space back (docs/lifetime.md). A backlog of waiting workflows gets that large.
Each then gets its signal, and sends one text under a limit of one a minute for each customer. All have
different customers, so all must end, as in 0.4.0. --control: the limit is one a second.
"""

import os
import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, refused
from metalog import workflow

COUNT = 50
sent = set()


def order(context, _):
    context.wait_for("shipped")
    context.step("text", lambda key: sent.add(context.id), limit="sms/" + context.id.split("/")[1])


handler = Handler()
with SecuredCluster(shards=1, settings={"storage.capacity": "64MiB", "storage.segment": "4MiB"}) as c:
    client = c.client(timeout=15)
    handler.serve(client, {"order/": order})
    workflow.register(client, "", handler.url)
    workflow.set_limit(client, "order/", "sms", per_second=1 if CONTROL else 1 / 60)
    for n in range(COUNT):
        workflow.start(client, f"order/{n}")
    for n in range(700):  # 40 MiB
        client.append(f"order/{n % COUNT}", os.urandom(60_000))
        time.sleep(0.005)

    def holds_are_refused():
        return refused(lambda: client.append(os.urandom(8).hex(), "", hold=True, timeout=1)) == "disk_full"

    given(until(holds_are_refused, 45), "further tags can still be held")
    for n in range(COUNT):
        workflow.signal(client, f"order/{n}", "shipped")
    until(lambda: len(sent) == COUNT, 15)
    client.trim(client.tail())
    until(lambda: len(sent) == COUNT, 15)
    verdict(len(sent) == COUNT, f"{len(sent)} of {COUNT} texts were sent. {c.engine.log()[-250:]}")
