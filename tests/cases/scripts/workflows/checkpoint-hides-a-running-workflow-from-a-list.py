"""Workflows make some steps and a checkpoint, for ever, while the log is trimmed. They are listed through a
second engine, which stalls now and then. Right: every list "has all unfinished workflows"
(docs/managing-workflows.md), and `show` never says that one is trimmed, since each is held.
--control: nothing is trimmed.
"""

import collections
import time

from kit.callers import Bystander
from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import Client, MetalogError, workflow

PYTHON = """
async def poller(context, round):
    for number in range(5):
        await context.step(f"poll {number}", lambda key: number)
    return workflow.Checkpoint(round + 1)
"""
IDS = {f"py/poller/{number}" for number in range(12)}


def trim():
    if not CONTROL:
        steady.trim(steady.tail() + 1)
    return True


def stall():
    w.pause(second)
    time.sleep(0.4)
    w.resume()
    time.sleep(0.1)
    return True


def show():
    try:
        workflow.show(lister, sorted(IDS)[seen.total() % len(IDS)])
    except MetalogError as error:
        seen[f"shows that failed as {error.code}"] += 1
    return True


with World(engines=2) as w:
    first, second = w.nodes("engine")[:2]
    steady, lister = Client(first["address"], timeout=60), Client(second["address"], timeout=60)
    w.serve("py", PYTHON, endpoint=first["address"])
    for id in IDS:
        w.start(id, 0)
    given(until(lambda: all(w.show(id).input > 1 for id in IDS)), "they make no checkpoints")
    seen, end = collections.Counter(), time.monotonic() + 40
    with Bystander(trim), Bystander(stall), Bystander(show):
        while time.monotonic() < end and seen["short lists"] < 3:
            listed = {row.id for row in workflow.list(lister, "py/")}
            seen["whole lists" if listed == IDS else "short lists"] += 1
    states = collections.Counter(w.describe(id) for id in IDS)
    verdict(not seen["short lists"] and len(+seen) == 1, f"{dict(seen)}. Their states: {dict(states)}")
