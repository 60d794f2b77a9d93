"""A program on the SDK of 0.4.0 (beside METALOG_OLD_BINARY) runs a workflow itself, which waits for a signal.
Right: `workflow.list` has it, and `cancel_all` reaches it. --control: the program has today's SDK.
"""

import os
import sys
import time
from pathlib import Path

from kit.case import CONTROL, PYTHON_SDK, given, old_binary, spawn, until, verdict
from kit.workflows import World
from metalog import workflow

PROGRAM = """
import metalog
from metalog import workflow
def ship(context, _):
    context.step("charge", str)
    context.wait_for("scan")
try:
    workflow.run(metalog.Client(), "shipment/1", ship)
except workflow.Cancelled:
    pass
"""
sdk = PYTHON_SDK if CONTROL else Path(old_binary("0.4.0")).parents[2] / "clients/python/src"
with World() as w:
    time.sleep(8)  # The census of a new cluster would find it.
    env = os.environ | {"PYTHONPATH": str(sdk), "METALOG_ENDPOINT": w.addresses[0]}
    spawn(sys.executable, "-B", "-c", PROGRAM, env=env)
    given(until(lambda: "step/charge" in w.ids("shipment/1")), "there was no charge")
    listed = until(lambda: [row.id for row in workflow.list(w.client)], 5)
    reached = workflow.cancel_all(w.client, "shipment/")
    verdict(listed and reached, f"the list has {listed}, and `cancel_all` reached {reached}")
