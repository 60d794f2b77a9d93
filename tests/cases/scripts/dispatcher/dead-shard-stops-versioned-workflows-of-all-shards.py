"""The cluster has two shards on six storage nodes. 700 of acme's workflows are asleep when its function gets
its first version. The nodes of the shard that has none of the dispatchers' own tags are then killed, and the
sleeps end. "shop", whose function has a version too, starts a workflow on the shard that is up.

Right: shop's workflow ends within 30 s. `--control` gives acme's function no version.
"""

import signal
import time

from kit.case import CONTROL, given, in_time, send_signal, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, refused, result_of
from metalog import workflow

SLEEPERS, SLEEP_S = 700, 25


def sleeper(context, until_s):
    context.sleep("nap", context.step("length", lambda key: until_s - time.time()))


def needless_nodes(c, root):
    shards = [set(it["replicas"]) for it in c.engine.http(c.root).call("GET", "/v1/status")[1]["shards"]]
    for names in shards if shards[0].isdisjoint(shards[1]) else []:
        nodes = [node for node in c.storage if node.name in names]
        send_signal(signal.SIGSTOP, *(node.process for node in nodes))
        errors = [
            refused(lambda it=it: root.latest("$workflows/" + it, timeout=1))
            for it in ("dispatchers", "functions")
        ]
        send_signal(signal.SIGCONT, *(node.process for node in nodes))
        if not any(errors):
            return nodes
    return None


def scene(c):
    root, clients, urls = c.client(), {}, {}
    if not (victims := needless_nodes(c, root)):
        return None
    for name, function in (("acme", sleeper), ("shop", lambda context, value: value)):
        handler, clients[name] = Handler(), c.client(c.tenant(name + "/"))
        handler.serve(clients[name], {name + "/": function})
        urls[name] = handler.url
    workflow.register(root, "acme/", urls["acme"])
    workflow.register(root, "shop/", urls["shop"], version="1")
    acme, shop, wake_at = clients["acme"], clients["shop"], time.time() + SLEEP_S
    for n in range(SLEEPERS):
        workflow.start(acme, f"acme/{n}", wake_at)
    until(lambda: len(list(workflow.list(acme, "acme/", state="waiting"))) == SLEEPERS, SLEEP_S, gap=0.5)
    if not CONTROL:
        workflow.register(root, "acme/", urls["acme"], version="2")
    time.sleep(1)
    in_time(time.time() < wake_at - 1, "the sleeps have ended")
    for node in victims:
        node.stop()
    ids = [
        id
        for id in (f"shop/{n}" for n in range(12))
        if not refused(lambda id=id: shop.latest(id, timeout=0.5))
    ]
    given(0 < len(ids) < 12, "not just one shard is down")
    time.sleep(max(0, wake_at + 3 - time.time()))
    began = time.monotonic()
    workflow.start(shop, ids[0], 1)
    if until(lambda: result_of(shop, ids[0]), 30):
        return True, f"shop's workflow ended after {time.monotonic() - began:.1f} s"
    return (
        False,
        f"30 s after its start, shop's workflow has only {[it.id for it in shop.read(ids[0]).records]}",
    )


def main():
    for _ in range(12):
        with SecuredCluster(storage=6, shards=2) as c:
            if found := scene(c):
                return found
    return given(False, "both shards had some of the dispatchers' tags")


verdict(*main())
