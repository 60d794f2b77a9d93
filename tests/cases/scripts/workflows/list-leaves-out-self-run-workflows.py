"""docs/cli.md: `metalog workflows list` lists the workflows that haven't ended. docs/workflows.md offers it
in place of `unfinished`. A workflow that `workflow.run` began has charged, and its process has died.
`unfinished` has it, so `list` must too. --control: `start` has handed it over.
"""

import os
import subprocess
import sys

from kit.case import CONTROL, PYTHON_SDK, finish, given, until
from kit.workflows import World
from metalog import workflow

OWN_PROCESS = """
import metalog
from metalog import workflow
workflow.run(metalog.Client(), "shipment/1", lambda context, _: [context.step("charge", str),
    context.wait_for("scan")])
"""
with World() as w:
    env = os.environ | {"PYTHONPATH": PYTHON_SDK, "METALOG_ENDPOINT": w.addresses[0]}
    w.processes.append(process := subprocess.Popen([sys.executable, "-B", "-c", OWN_PROCESS], env=env))
    given(until(lambda: "step/charge" in w.ids("shipment/1")), "there was no charge")
    process.kill()
    if CONTROL:
        w.run("workflows", "start", "shipment/1")
    listed = until(lambda: w.run("workflows", "list"))
    finish(
        [
            (
                "cli",
                "shipment/1" in listed,
                f"`unfinished` gives {[it.id for it in workflow.unfinished(w.client)]}, and `list` prints "
                f"{listed!r}",
            )
        ]
    )
