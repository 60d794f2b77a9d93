"""`move_all` returns the IDs that it has moved, as `retry_all` and `cancel_all` do after a lost answer. The
connection breaks while the answer to the manual's `workflows move --from 41 --to 42` is on its way, and the
client repeats the call. Right: it names the workflows that it has moved.
--control: the connection doesn't break.
"""

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.functions import serve, state_of
from kit.local import client_of, configured_engine, small_cluster
from kit.proxies import Link
from metalog import workflow

IDS = [f"shipment/{number}" for number in range(5)]

with small_cluster(engines=1) as c, client_of(c) as client:
    url = serve(client, {"shipment/": lambda context, _: context.wait_for("customs")})
    workflow.register(client, "shipment/", url, version="41")
    workflow.register(client, "shipment/", url, version="42", share=0)
    for id in IDS:
        workflow.start(client, id)
    given(until(lambda: all(state_of(client, id) == "waiting" for id in IDS), 30), "they don't wait")
    link = Link(configured_engine(c))
    passed = link.on_reply(b'"workflows"', lambda: None if CONTROL else link.break_connections() or Link.DROP)
    with metalog.Client(link.address) as operator:
        told = workflow.move_all(operator, "shipment/", to="42", version="41")
    given(passed.is_set(), "no answer had the list")
    moved = [id for id in IDS if workflow.show(client, id).version == "42"]
    verdict(sorted(told) == moved == IDS, f"it has moved {moved}, and returned {told}")
