"""A workflow has asked for its turn under a limit of two, which nothing else uses. From then on each call
waits five seconds before its handler begins, as behind a backlog or a cold start. A gateway answers 504 after
two, and the call goes on. docs/managing-workflows.md: waiting for a turn "costs up to two more calls". Right:
the workflow completes. --always: the first call is slow too. --control: the gateway waits.
"""

import sys
import threading
import time

from kit.case import CONTROL, until, verdict
from kit.workflows import World
from metalog import workflow

PYTHON = """
async def ship(context, _):
    await context.step("book", lambda key: bank("book", key, context.id), limit="dhl")
"""
ID = "py/ship/1"


def gateway(_id, headers, body):
    answers = []

    def run():
        time.sleep(5 if w.calls[ID] > 1 or "--always" in sys.argv else 0)
        answers.append(w.forward(function, headers, body))

    call = threading.Thread(target=run, daemon=True)
    call.start()
    call.join(None if CONTROL else 2)
    return answers[0] if answers else (504, {}, b"Endpoint request timed out")


def revocations():
    return sum(id.startswith("revoked/") for id in w.ids(ID))


with World(set="dispatcher.timeout=5m") as w:
    function = w.serve("py", PYTHON)
    w.route = gateway
    workflow.set_limit(w.client, "py/", "dhl", concurrency=2)
    time.sleep(2)
    w.start(ID)
    until(lambda: w.has_ended(ID) or revocations() >= 6, 120, 0.5)
    seen = f"{w.calls[ID]} calls and {revocations()} revocations, the carrier has {w.bank.effects(ID)}"
    verdict(w.has_ended(ID), f"after {seen}, and it is {w.describe(ID)}")
