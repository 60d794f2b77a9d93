"""A step gives its own function's result, and a forgotten ID starts afresh. A script runs a shipment with
`hold=False`. A signal comes while it buys a label, so the step's append is refused, and goes again on a slow
way. Meanwhile the shipment is trimmed, forgotten, and started again for another address. The new shipment
must get a label for its own address. --control: the first shipment is held, and is ended by force.
"""

import contextlib
import threading

import metalog
from kit.case import CONTROL, given, verdict
from kit.proxies import Proxy
from kit.workflows import World
from metalog import workflow

with World(function="other/=http://127.0.0.1:1/", set="retention.chosen_ids=0") as w:
    tries = []
    way = Proxy(w.addresses[0], lambda it: b"step/label" in it and (tries.append(it) or len(tries) > 1))

    def ship(context, address):
        def label(_):
            w.signal("ship/1", "scan")
            return f"label for {address}"

        return context.step("label", label)

    def first_run():
        with contextlib.suppress(metalog.MetalogError):
            client = metalog.Client(way.address, silence_limit=60, timeout=60)
            workflow.run(client, "ship/1", ship, "Oslo", hold=CONTROL)

    (script := threading.Thread(target=first_run)).start()
    given(way.holding.wait(20), "the step didn't go again")
    given(
        not CONTROL or w.cli("workflows", "cancel", "ship/1", "--force").returncode == 0, "the cancel failed"
    )
    w.trim(forget=True)
    w.start("ship/1", "Lima")
    way.go.set()
    script.join()
    label = workflow.run(w.client, "ship/1", ship)
    verdict(label == "label for Lima", f"the shipment to Lima got the {label}")
