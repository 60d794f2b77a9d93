"""docs/managing-workflows.md: "The limited calls of an engine that stops or dies go on counting." Each of
three carriers takes one call at a time, and has a slow one. The only engine is killed, and started again.
Right: no carrier gets a second call. The first call's workflow has got 70 signals meanwhile, the second's
step had failed in eight earlier runs, and the third's workflow has dropped its step.
--control: it got 50 signals, the step had failed twice, and none is dropped.
"""

import threading
import time
from collections import defaultdict

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, _serve
from metalog import workflow

SIGNALS, FAILURES = (50, 2) if CONTROL else (70, 8)
CARRIERS = "signalled", "retried", "dropped"
TYPESCRIPT = """
async function ship(context, [url, carrier, mayGiveUp]) {
  const book = async () => {
    if (!(await fetch(url, { method: "POST", body: `${carrier} ${context.id}` })).ok) throw new Error("down");
  };
  const drop = new AbortController();
  const booked = context.step("book", book, { limit: carrier, retries: 0, signal: drop.signal });
  await (mayGiveUp ? Promise.race([booked, context.waitFor("give up")]) : booked);
  drop.abort();
  await context.waitFor("delivered");
}
"""
open_calls, failures = defaultdict(list), []


def carrier(_, body):
    name, id = body.decode().split()
    if name == "retried" and len(failures) < FAILURES:
        failures.append(id)
        return 500, {}, b""
    open_calls[name].append(id)
    threading.Event().wait()


def retry_until_booked():
    if not open_calls["retried"] and w.show("ts/ship/retried/1").state == "retrying":
        w.cli("workflows", "retry", "ts/ship/retried/1")
    return open_calls["retried"]


with World(set="dispatcher.timeout=5m") as w:
    url = _serve(carrier)
    w.serve("ts", TYPESCRIPT)
    for name in CARRIERS:
        workflow.set_limit(w.client, "ts/", name, concurrency=1)
    time.sleep(2)
    for name in CARRIERS:
        w.start(f"ts/ship/{name}/1", [url, name, name == "dropped"])
    given(until(retry_until_booked, 60, 0.3), f"the step has failed {len(failures)} times")
    given(until(lambda: all(open_calls[name] for name in CARRIERS)), f"the calls are {open_calls}")
    for number in range(SIGNALS):
        w.signal("ts/ship/signalled/1", "scanned", number)
    if not CONTROL:
        w.signal("ts/ship/dropped/1", "give up")
        w.await_waiting("ts/ship/dropped/1", "delivered")
    for name in CARRIERS:
        w.start(f"ts/ship/{name}/2", [url, name, False])
    time.sleep(3)
    given(all(len(open_calls[name]) == 1 for name in CARRIERS), f"without a fault, there are {open_calls}")
    w.kill(*w.nodes("engine"))
    w.run("up")
    until(lambda: all(len(open_calls[name]) > 1 for name in CARRIERS), 15)
    finish(
        [(name, len(open_calls[name]) == 1, f"it has the calls of {open_calls[name]}") for name in CARRIERS]
    )
