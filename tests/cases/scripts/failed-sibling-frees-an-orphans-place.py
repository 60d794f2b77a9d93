"""A slow booking runs under a limit of two, beside a step that fails. The engine is restarted cleanly.
Right: the carrier never has three calls at once. --control: the other step succeeds.
"""

import os
import signal
import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

TYPESCRIPT = """
async function ship(context) {
  const step = (name) => context.step(name, (key) => bank(name, key, context.id), { limit: "dhl" });
  await Promise.all([step("book"), step("quote")]);
}
"""
FIRST, SECOND = "ts/ship/1", "ts/ship/2"

with World() as w:
    workflow.set_limit(w.client, "ts/", "dhl", concurrency=2)
    w.serve("ts", TYPESCRIPT)
    booking = w.bank.delay("book", FIRST)
    others = [w.bank.delay(name, SECOND) for name in ("book", "quote")]
    w.bank.fail("quote", FIRST, 0 if CONTROL else 1)
    w.start(FIRST)
    given(until(lambda: booking.reached.is_set() and w.bank.calls["quote", FIRST]), "the steps didn't begin")
    others += [w.bank.delay(name, FIRST) for name in ("book", "quote")]
    w.start(SECOND)
    w.await_waiting(SECOND)
    os.kill(w.nodes("engine")[0]["pid"], signal.SIGTERM)
    time.sleep(3)
    w.run("up")

    def open_calls():
        return 1 + sum(gate.reached.is_set() for gate in others)

    until(lambda: open_calls() > 2, 8)
    verdict(open_calls() <= 2, f"the carrier had {open_calls()} calls at once, under a limit of 2")
