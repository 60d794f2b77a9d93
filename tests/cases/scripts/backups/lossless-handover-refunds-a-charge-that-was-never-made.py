"""An order waits for a plain approval, and then charges, with a refund as the undo. While it waits, the
cluster hands over to its standby, and `promote` says that nothing is lost. Later the order is approved and
cancelled, while its function is paused, so the charge is never called. Right: it ends as cancelled, and the
bank hears nothing. --control: there is no handover.
"""

from kit.case import CONTROL, given, scratch, until, verdict
from kit.far_store import Standby, backed_up_site, client_of
from kit.handlers import Handler
from metalog import workflow

calls = []


def order(context, _):
    context.wait_for("approval")
    context.step("charge", lambda key: calls.append("charge"), undo=lambda key, done: calls.append("refund"))


def state():
    return workflow.show(log, "order/1").state


root, handler = scratch(), Handler()
place = root + "/bucket"
site = backed_up_site(root + "/old", place)
site.must("functions", "register", "order/", handler.url)
log = client_of(site)
handler.serve(log, {"order/": order})
workflow.start(log, "order/1", None)
given(until(lambda: state() == "waiting", 30), "it doesn't wait")
handler.app = None
if not CONTROL:
    site = Standby(root + "/new", place)
    given("nothing is lost" in site.promote(), "the handover wasn't lossless")
    log = client_of(site)
workflow.signal(log, "order/1", "approval", None)
given(workflow.cancel(log, "order/1"), "the cancel was refused")
handler.serve(log, {"order/": order})
site.run("functions", "resume")
given(until(lambda: state() in ("completed", "failed", "cancelled"), 60), "it didn't end")
status = workflow.show(log, "order/1")
verdict(
    status.state == "cancelled" and not calls,
    f"it is {status.state} ({status.error}), and the bank got {calls}",
)
