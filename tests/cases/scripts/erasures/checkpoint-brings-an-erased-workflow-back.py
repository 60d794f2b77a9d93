"""Workflows make a checkpoint after each step, with an address as their state. Ten are erased, one by one.
Right: erasing a workflow ends it (docs/workflows.md). So two seconds later, none is running with the address,
and writing it into further checkpoints.
--control: each has come to a wait before it is erased.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World

SOURCE = """
async def poll(context, state):
    await context.step("look", lambda key: None)
    if state["round"] == state["waits_in"]:
        await context.wait_for("news")
    return workflow.Checkpoint(state | {"round": state["round"] + 1})
"""


def survivor(w, id):
    w.start(id, {"address": "ada@example.com", "round": 0, "waits_in": 5 if CONTROL else None})
    if CONTROL:
        w.await_waiting(id, "news")
    given(until(lambda: w.client.by_id(id, "4/checkpoint")), "it made no checkpoints")
    w.client.erase(id)
    time.sleep(2)
    tail = w.client.tail()
    time.sleep(0.5)
    return sum(b"ada@example.com" in record.data for record in w.client.records(id, after=tail))


with World() as w:
    w.serve("py", SOURCE)
    for number in range(1, 11):
        if copies := survivor(w, f"py/poll/{number}"):
            verdict(False, f"2 s after its erasure, workflow {number} wrote the address {copies} more times")
    verdict(True, "all ten had stopped")
