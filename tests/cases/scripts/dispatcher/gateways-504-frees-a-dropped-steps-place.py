"""A gateway answers 504 after two seconds, and the function goes on. Each workflow drops its hung booking
and ends. docs/managing-workflows.md: "A step that the workflow has dropped, or whose workflow was ended by
force, keeps its place until its function ends", also after a 504. Right: a carrier with a limit of two has at
most two calls at once. --force: an operator ends the workflows instead. --control: the gateway waits.
"""

import sys
import threading
import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World, _serve
from metalog import workflow

TYPESCRIPT = """
async function ship(context, url) {
  const book = async (key) => (await fetch(url, { method: "POST", body: key })).status;
  const loser = new AbortController();
  const step = context.step("book", book, { limit: "dhl", signal: loser.signal });
  await Promise.race([step, context.waitFor("enough")]);
  loser.abort();
}
"""
calls, waiting = [], {f"ts/ship/{number}" for number in range(8)}


def carrier(_, key):
    calls.append(key)
    threading.Event().wait()


def gateway(_id, headers, body):
    answers = []
    call = threading.Thread(target=lambda: answers.append(w.forward(function, headers, body)), daemon=True)
    call.start()
    call.join(None if CONTROL else 2)
    return answers[0] if answers else (504, {}, b"Endpoint request timed out")


def end_those_that_have_called():
    for id in [id for id in waiting if any(it.startswith("call/") for it in w.ids(id))]:
        waiting.remove(id)
        w.run("workflows", "cancel", id, "--force") if "--force" in sys.argv else w.signal(id, "enough")
        given(until(lambda id=id: w.has_ended(id), 30), f"{id} is {w.describe(id)}")
    return not waiting


with World(set="dispatcher.timeout=5m") as w:
    function, url = w.serve("ts", TYPESCRIPT), _serve(carrier)
    w.route = gateway
    workflow.set_limit(w.client, "ts/", "dhl", concurrency=2)
    time.sleep(2)
    for id in waiting:
        w.start(id, url)
    given(until(lambda: len(calls) >= 2, 30), f"{len(calls)} bookings began")
    until(end_those_that_have_called, 15, 0.3)
    verdict(len(calls) <= 2, f"the carrier had {len(calls)} calls at once, of {len(set(calls))} workflows")
