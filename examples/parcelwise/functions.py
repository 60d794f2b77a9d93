"""Parcelwise's workflows. Each invocation is a process: `functions.py WORKFLOW_ID INPUT_JSON`."""

import json
import sys
from collections.abc import Callable
from typing import Any

import metalog
from metalog import workflow
from outside import call


def shipment(context: workflow.Context, order: dict[str, Any]) -> str:
    slot = context.step("reserve", lambda key: call("reserve", key, context.id))
    # The process may die after the bank has billed and before the result is recorded. Then this runs
    # again, with the same key, and the bank answers as it did the first time.
    context.step("charge", lambda key: call("charge", key, context.id, order["price"]))
    label = context.step("label", lambda key: call("label", key, context.id, slot))
    context.signal(order["container"], "arrived", label)
    clearance = context.wait_for("customs")
    return context.step("deliver", lambda key: call("deliver", key, context.id, clearance))


def container(context: workflow.Context, parcels: int) -> str:
    labels = [context.wait_for("arrived") for _ in range(parcels)]
    return context.step("seal", lambda key: call("seal", key, context.id, labels))


WORKFLOWS: dict[str, Callable[[workflow.Context, Any], str]] = {"shipment": shipment, "container": container}


def main(workflow_id: str, input_json: str) -> None:
    name = workflow_id.split("/")[0]
    with metalog.Client() as client:
        print(workflow.run(client, workflow_id, WORKFLOWS[name], json.loads(input_json), name=name))


if __name__ == "__main__":
    main(*sys.argv[1:])
