"""Parcelwise's workflows, as a WSGI application. The cluster calls it whenever one of them can go on."""

from typing import Any

import metalog
from metalog import workflow
from outside import call


def take_box(taken: int, _: None) -> tuple[int, int]:
    """A reducer. It gives the new state, and the answer: the number of the caller's box."""
    return taken + 1, taken + 1


client = metalog.Client()
stock = metalog.State(client, "stock/", take_box, initial=0)
labels = metalog.Queue(client, "labels", lease=2, attempts=100)


def shipment(context: workflow.Context, order: dict[str, Any]) -> str:
    # All shipments share this key, and each takes one box however often it runs.
    box = context.apply("reserve", stock, "boxes", None)
    # The process may die after the bank has billed and before the result is recorded. Then this runs
    # again, with the same key, and the bank answers as it did the first time.
    context.step(
        "charge",
        lambda key: call("charge", key, context.id, order["price"]),
        undo=lambda key, done: call("refund", key, context.id, done.key),
    )
    job = {"shipment": context.id, "box": box}
    context.step("label", lambda key: int(labels.put(job, id=key).seq), cancellable=True)
    # This ends the run. No process waits, and the printer's signal brings the next call.
    label = context.wait_for("labelled")
    context.signal(order["container"], "arrived", label)
    # After three days this raises WaitTimeout, so the shipment fails, and the charge is refunded.
    clearance = context.wait_for("customs", timeout=3 * 24 * 3600)
    return context.step("deliver", lambda key: call("deliver", key, context.id, clearance), cancellable=True)


def container(context: workflow.Context, parcels: int) -> str:
    arrived = [context.wait_for("arrived") for _ in range(parcels)]
    return context.step("seal", lambda key: call("seal", key, context.id, arrived), cancellable=True)


workflows: dict[str, Any] = {"shipment/": shipment, "container/": container}
app = workflow.wsgi_app(client, workflows)
