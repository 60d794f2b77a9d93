"""docs/managing-workflows.md: "A step that the workflow has dropped ... keeps its place until its function
ends", and "The limited calls of an engine that stops or dies go on counting." A workflow gives up on a slow
carrier, and books with another, which is slow too. Each takes one call at a time. The only engine is killed,
or stopped with --stop, and started again. Right: neither gets a second call. --control: no restart.
"""

import os
import signal
import sys
import threading
import time
from collections import defaultdict

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World, _serve
from metalog import workflow

CARRIERS = "dhl", "ups"
TYPESCRIPT = """
async function ship(context, [url, carriers]) {
  for (const carrier of carriers) {
    const book = async () => void (await fetch(url, { method: "POST", body: `${carrier} ${context.id}` }));
    const drop = new AbortController();
    const booked = context.step(carrier, book, { limit: carrier, signal: drop.signal });
    await Promise.race([booked, context.waitFor("give up")]);
    drop.abort();
  }
}
"""
open_calls = defaultdict(list)


def carrier(_, body):
    name, id = body.decode().split()
    open_calls[name].append(id)
    threading.Event().wait()


with World(set="dispatcher.timeout=5m") as w:
    url = _serve(carrier)
    w.serve("ts", TYPESCRIPT)
    for name in CARRIERS:
        workflow.set_limit(w.client, "ts/", name, concurrency=1)
    time.sleep(2)
    w.start("ts/ship/both", [url, CARRIERS])
    given(until(lambda: open_calls["dhl"]), "the first booking didn't begin")
    w.signal("ts/ship/both", "give up")
    given(until(lambda: open_calls["ups"]), "the second booking didn't begin")
    for name in CARRIERS:
        w.start(f"ts/ship/{name}", [url, [name]])
    time.sleep(3)
    if not CONTROL:
        (engine,) = w.nodes("engine")
        os.kill(engine["pid"], signal.SIGTERM if "--stop" in sys.argv else signal.SIGKILL)
        given(until(lambda: not os.path.exists(f"/proc/{engine['pid']}/exe"), 60), "the engine didn't end")
        w.run("up")
    over = until(lambda: any(len(calls) > 1 for calls in open_calls.values()))
    verdict(not over, f"the carriers have the calls of {dict(open_calls)}")
