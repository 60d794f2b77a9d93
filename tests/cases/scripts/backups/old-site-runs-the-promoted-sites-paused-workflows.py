"""A site loses its power while an order sleeps before its shipment. The standby is promoted by force, and the
function, at its old URL, is pointed at it. Functions are paused there, "so you can first cancel the workflows
that must not go on". The old site's power comes back, with the bucket 80 ms away. Right: nothing ships before
`functions resume`. --control: the old site stays down.
"""

import os
import signal
import time

from kit.case import CONTROL, given, option, scratch, until, verdict
from kit.far_store import FarStore, Standby, await_backup, backed_up_site, client_of
from kit.handlers import Handler
from metalog import workflow

SLEEP_S, shipped = 25, []


def order(context, _):
    context.sleep("cooling off", SLEEP_S)
    context.step("ship", lambda key: shipped.append(context.id))


root, handler, delay_s = scratch(), Handler(), option("--delay", 0.04)
place = FarStore(delay_s).place if delay_s else root + "/bucket"
old = backed_up_site(root + "/old", place)
old.must("functions", "register", "order/", handler.url)
new = Standby(root + "/new", place)
log, began = client_of(old), time.monotonic()
handler.serve(log, {"order/": order})
ids = [f"order/{n}" for n in range(10)]
for id in ids:
    workflow.start(log, id, None)
given(until(lambda: all(workflow.show(log, id).state == "waiting" for id in ids)), "they don't sleep")
await_backup(place, log.tail())
for node in old.status()["nodes"]:
    os.kill(node["pid"], signal.SIGKILL)
given(not shipped, "the sleep was too short")
new.promote("--force")
handler.serve(client_of(new), {"order/": order})
time.sleep(max(0, began + SLEEP_S + 2 - time.monotonic()))
if not CONTROL:
    old.run("up", "--timeout=3")
time.sleep(8)
given("paused" in new.must("functions", "list"), "the functions aren't paused")
verdict(not shipped, f"{len(shipped)} of {len(ids)} orders were shipped while the functions were paused")
