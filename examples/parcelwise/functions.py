"""Parcelwise's workflows, as a WSGI application. The cluster calls it whenever one of them can go on."""

from typing import Any

import metalog
from metalog import workflow
from outside import call


def shipment(context: workflow.Context, order: dict[str, Any]) -> str:
    # If the shipment is cancelled or fails, the undos run, latest first.
    slot = context.step(
        "reserve",
        lambda key: call("reserve", key, context.id),
        undo=lambda key, done: call("unreserve", key, context.id, done.key),
    )
    # The process may die after the bank has billed and before the result is recorded. Then this runs
    # again, with the same key, and the bank answers as it did the first time.
    context.step(
        "charge",
        lambda key: call("charge", key, context.id, order["price"]),
        undo=lambda key, done: call("refund", key, context.id, done.key),
    )
    label = context.step("label", lambda key: call("label", key, context.id, slot), cancellable=True)
    context.signal(order["container"], "arrived", label)
    # This ends the run. No process waits, and the signal brings the next call.
    clearance = context.wait_for("customs")
    return context.step("deliver", lambda key: call("deliver", key, context.id, clearance), cancellable=True)


def container(context: workflow.Context, parcels: int) -> str:
    labels = [context.wait_for("arrived") for _ in range(parcels)]
    return context.step("seal", lambda key: call("seal", key, context.id, labels), cancellable=True)


app = workflow.wsgi_app(metalog.Client(), {"shipment/": shipment, "container/": container})
