"""No request may crash a node. A parent's history has its child's note, with JSON that is nested 400,000
deep. Any client that may append to the parent can write that. `POST /v1/workflows/cancel?force=true` of the
child may succeed or fail, but the engine must live. --control: the note is nested 400 deep.
"""

import json
import time

import metalog
from kit.case import CONTROL, finish
from kit.local import Engine
from kit.workflows import World

PYTHON = """
async def parcel(context, _):
    await context.wait_for("scan")
async def order(context, _):
    await context.child("py/parcel/1")
"""
with World() as w:
    function = w.serve("py", PYTHON)
    w.start("py/order/1")
    w.await_waiting("py/parcel/1", "scan")
    function.kill()
    note = json.loads(w.client.by_id("py/parcel/1", "input").data)["parent"]["note"]
    depth = 400 if CONTROL else 400_000
    try:
        w.client.append(
            "py/order/1", '{"error":"x","own":{"fields":' + "[" * depth + "]" * depth + "}}", id=note
        )
    except metalog.MetalogError as refusal:
        finish([("engine", True, f"the note is refused: {refusal}")])
    [engine] = w.nodes("engine")
    answer = Engine(engine["http"]).call(
        "POST", "/v1/workflows/cancel", id="py/parcel/1", force="true", upto=w.client.tail()
    )
    time.sleep(1)
    alive = Engine(engine["http"]).get("/healthz")[0] != 0
    command = (
        ""
        if alive
        else w.run("up")
        and f"; the command line then exits with "
        f"{w.cli('workflows', 'cancel', 'py/parcel/1', '--force').returncode}"
    )
    finish(
        [
            (
                "engine",
                alive,
                f"the cancel got {answer}, and the engine is {'alive' if alive else 'dead'}{command}",
            )
        ]
    )
