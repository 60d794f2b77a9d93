"""An order that was started with a `key` completes, and is erased. Each storage node in turn loses its disk
and is refilled. The tag is forgotten, and the start is delivered again, far within `retention.chosen_ids`.
Right: it is refused, and the finished order keeps its charge. --control: no disk is lost.
"""

import os
import shutil

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import MetalogError, workflow

PYTHON = """
async def order(context, _):
    await context.step(
        "charge", lambda key: bank("charge", key, context.id),
            undo=lambda key, done: bank("refund", key, context.id)
    )
    await context.wait_for("delivered", timeout=4)
"""
ID = "py/order/1"


def start():
    try:
        return workflow.start(w.client, ID, None, key="first")
    except MetalogError as error:
        return error.code


with World() as w:
    w.serve("py", PYTHON)
    w.signal(ID, "delivered", name="scan-1")
    given(start() is True, "it didn't start")
    given(until(lambda: w.has_ended(ID), 30) and w.show(ID).state == "completed", w.describe(ID))
    w.client.erase(ID, wait=True)
    for node in [] if CONTROL else w.nodes("storage"):
        w.kill(node)
        shutil.rmtree(os.path.join(w.dir, node["name"]))
        w.run("up")
        given(until(lambda: w.cli("status").returncode == 0, 60), "the node wasn't refilled")
    w.trim(forget=True)
    if (again := start()) is True:
        until(lambda: w.has_ended(ID), 30)
    effects = w.bank.effects(ID)
    verdict(effects == ["charge"], f"the repeat gave {again}, and the bank has {effects}")
