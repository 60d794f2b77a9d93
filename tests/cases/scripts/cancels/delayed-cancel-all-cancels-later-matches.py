"""docs/promises.md, "Late attempts": an attempt may be held up while its caller retries, is answered and
moves on, and then "the old attempt must do no harm". An operator cancels all shipments that are `retrying`,
over HTTP and dated as docs/http.md says. The first attempt is held up on its way, and the second cancels the
one such shipment. Only after that does a healthy shipment get a signal, and its step has a passing failure.
When the first attempt arrives, that shipment must not be cancelled. --control: the first attempt is lost.
"""

from kit.case import CONTROL, given, until, verdict
from kit.local import Engine, since_of
from kit.proxies import SlowWay
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def ship(context, _):
    await context.step("charge", lambda key: bank("charge", key, context.id),
                       undo=lambda key, done: bank("refund", key, context.id))
    await context.wait_for("packed")
    await context.step("book", lambda key: bank("book", key, context.id), retries=0, cancellable=True)
"""
with World() as w:
    w.serve("py", PYTHON)
    url, broken, healthy = w.urls()[0], "py/ship/broken", "py/ship/healthy"

    def make_fail(id):
        w.bank.fail("book", id, 10**6)
        w.signal(id, "packed")
        given(until(lambda: w.show(id).state == "retrying"), w.describe(id))

    for id in broken, healthy:
        w.start(id)
        w.await_waiting(id, "packed")
    make_fail(broken)

    query = {"prefix": "py/", "state": "retrying", "upto": w.client.tail(), "since": since_of(url)}
    way = SlowWay(url)
    way.hold()
    given(Engine(way.url, 1).call("POST", "/v1/workflows/cancel-all", **query)[0] == 0, "it wasn't held up")
    status, answer = Engine(url).call("POST", "/v1/workflows/cancel-all", **query)
    given(status == 200 and [row["id"] for row in answer["workflows"]] == [broken], f"{status} {answer}")

    make_fail(healthy)
    if not CONTROL:
        given(until(lambda: way.deliver() or way.answers), "the first attempt got no answer")
    w.bank.fail("book", healthy, 0)
    workflow.retry(w.client, healthy)
    given(until(lambda: w.has_ended(healthy), 30), w.describe(healthy))
    verdict(
        w.show(healthy).state == "completed",
        f"the call had returned only {broken}. The other one is now {w.describe(healthy)}, with "
        f"{w.bank.effects(healthy)}",
    )
