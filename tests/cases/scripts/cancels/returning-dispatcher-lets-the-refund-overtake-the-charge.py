"""The manual: "If another run may still be making one, as after a takeover, the run calls it again with its
key, so that a refund can't overtake its charge." One of two engines is cut off for a few seconds. The other
takes its workflows over, and their charges are slow. They are cancelled. The first engine comes back. Each
refund must follow its charge. The bug is a race, which about one round in four shows.
--control: the engine comes back after the workflows have ended.
"""

import contextlib
import itertools
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from kit.case import CONTROL, given, later, until, verdict
from kit.network import Net
from kit.workflows import World
from metalog import MetalogError, workflow

PYTHON = """
async def ping(context, _):
    return None
async def ship(context, order):
    try:
        await context.step("charge", lambda key: bank("charge", key, context.id), cancellable=True)
        await context.wait_for("customs")
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id), cancellable=False)
        raise
"""
TIMEOUT_S = 15
w = World()  # For its function and its bank. The cluster is the one below.


class Gateway(BaseHTTPRequestHandler):
    def do_POST(self):
        status, _, _ = w._balance(self.headers, self.rfile.read(int(self.headers["content-length"])))
        with contextlib.suppress(OSError):
            self.wfile.write(b"HTTP/1.0 %d X\r\n\r\n" % status)


def other_work():
    for n in itertools.count():
        with contextlib.suppress(MetalogError):
            workflow.start(w.client, f"py/ping/{n}")
        time.sleep(0.05)


def wrong_bookings(net, round):
    time.sleep(TIMEOUT_S + 3)  # For one timeout after a takeover, a dispatcher suspects twins anyway.
    link = ["engine0"], net.of("sequencer") + net.of("storage")
    net.cut(*link)
    charges = {id: w.bank.delay("charge", id) for id in (f"py/ship/{round}-{n}" for n in range(12))}
    for id in charges:
        w.start(id)
    for id, slow in charges.items():
        slow.await_it("the charge")
        given(workflow.cancel(w.client, id), "the cancel was refused")
    if not CONTROL:
        net.heal(*link)
    until(lambda: any(map(w.has_ended, charges)), 7)
    time.sleep(1)
    for slow in charges.values():
        slow.open()
    given(
        until(lambda: all(w.has_ended(id) and "charge" in w.bank.effects(id) for id in charges), 30),
        "not all workflows ended",
    )
    if CONTROL:
        net.heal(*link)
    return [booked for booked in map(w.bank.effects, charges) if booked != ["charge", "refund"]]


threading.Thread(target=ThreadingHTTPServer(("", 8000), Gateway).serve_forever, daemon=True).start()
FUNCTION = f'[[function]]\nprefix = ""\nurl = "http://10.9.1.1:8000/"\ntimeout = "{TIMEOUT_S}s"'
with Net(shards=4, routed=True, settings=FUNCTION) as net:
    w.dir, w.addresses, w.client = net.dir, [net.address("engine1")], net.client("engine1")
    later(w.serve("py", PYTHON).kill)
    threading.Thread(target=other_work, daemon=True).start()
    for round in range(1, 6):
        if wrong := wrong_bookings(net, round):
            verdict(False, f"in round {round}, {len(wrong)} of 12 were booked as {wrong[0]}")
    verdict(True, "every refund followed its charge")
