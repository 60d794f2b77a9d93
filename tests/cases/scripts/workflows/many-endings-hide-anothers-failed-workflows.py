"""`acme/` has 150,000 workflows with eight labels each on one shard, and ends them as fast as one client can
append their results. Meanwhile 50 workflows of `shop/` fail. Right: soon all 50 are in its list of failed
workflows. With --control `acme/`'s workflows have no labels.
"""

from kit.case import CONTROL, given, option, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, result_of
from metalog import request, workflow

COUNT = option("--count", 150_000)


def fail(context, _):
    raise workflow.TerminalError("the card is declined")


handler = Handler()
with SecuredCluster(shards=option("--shards", 1), functions={"shop/": handler.url}) as c:
    acme, shop = c.client(c.tenant("acme/"), timeout=60), c.client(c.tenant("shop/"))
    handler.serve(shop, {"shop/": fail})
    labels = [] if CONTROL else [f"label{number}=x" for number in range(8)]
    ids = [f"acme/{number}" for number in range(COUNT)]
    acme.gather(request.api("POST", "/v1/workflows/start", {"id": id, "label": labels}) for id in ids)
    ending = {"end_workflow": True, "upto": acme.tail()}
    for part in range(50):
        acme.gather(
            request.api("POST", "/v1/records", {"tag": id, **ending}, body=b'{"value":1}', id="result")
            for id in ids[part::50]
        )
        workflow.start(shop, f"shop/{part}", None)
    given(until(lambda: all(result_of(shop, f"shop/{part}") for part in range(50)), 60), "they didn't fail")

    def listed():
        return len(list(workflow.list(shop, state="failed")))

    verdict(until(lambda: listed() == 50, 30, 1), f"{listed()} of shop/'s 50 failed workflows are listed")
