"""A site loses its power, and its standby is promoted by force. The power comes back, and the old site's
nodes start by themselves, as under systemd. The bucket is up, in the standby's region, 80 ms away. Clients
still list both sites, the old one first. Right: every append that is acknowledged after the promotion is in
the promoted site's log. --control: the old site stays down.
"""

import os
import signal
import threading
import time

from kit.case import CONTROL, given, option, scratch, verdict
from kit.far_store import FarStore, Standby, address_of, await_backup, backed_up_site, client_of
from metalog import Client, MetalogError

root = scratch()
place = FarStore(delay_s=option("--delay", 0.04)).place
old = backed_up_site(root + "/old", place)
await_backup(place, client_of(old).append("orders", "before").seq)
new = Standby(root + "/new", place)
for node in old.status()["nodes"]:
    os.kill(node["pid"], signal.SIGKILL)
new.promote("--force")

acknowledged, is_over = [], threading.Event()


def keep_ordering(name):
    """Each call is a short-lived function, with a client of its own."""
    number = 0
    while not is_over.is_set():
        id, number = f"{name}/{number}", number + 1
        try:
            with Client([address_of(old), address_of(new)], timeout=3) as log:
                log.append("orders", "", id=id)
            acknowledged.append(id)
        except MetalogError:
            pass
        time.sleep(0.005)


callers = [
    threading.Thread(target=keep_ordering, args=[n], daemon=True) for n in range(option("--callers", 16))
]
for caller in callers:
    caller.start()
time.sleep(1)
if not CONTROL:
    old.run("up", "--timeout=3")
time.sleep(4)
is_over.set()
for caller in callers:
    caller.join()
given(acknowledged, "nothing was acknowledged")
lost = set(acknowledged) - {record.id for record in client_of(new).records("orders")}
verdict(not lost, f"{len(lost)} of {len(acknowledged)} acknowledged appends aren't in the promoted log")
