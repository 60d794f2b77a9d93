"""docs/managing-workflows.md: "The limited calls of an engine that stops or dies go on counting." Each of
eight carriers takes one call at a time. An earlier workflow has dropped its booking there, and that call is
long over. A second has a slow call, and a third waits. The only engine is killed, and started again.
Right: no carrier gets a further call before the slow one's timeout. --control: no booking is dropped.
"""

import threading
import time
from collections import defaultdict

from kit.case import CONTROL, given, in_time, until, verdict
from kit.workflows import World, _serve
from metalog import workflow

TIMEOUT_S = 40
TYPESCRIPT = """
async function ship(context, [url, carrier]) {
  const book = async () => void (await fetch(url, { method: "POST", body: `${carrier} ${context.id}` }));
  const drop = new AbortController();
  const booked = context.step("book", book, { limit: `carrier/${carrier}`, signal: drop.signal });
  await Promise.race([booked, context.waitFor("give up")]);
  drop.abort();
  await context.waitFor("delivered");
}
"""
CARRIERS = "abcdefgh"
open_calls, may_answer = defaultdict(list), threading.Event()


def carrier(_, body):
    name, id = body.decode().split()
    open_calls[name].append(id)
    (may_answer if id.endswith("/early") else threading.Event()).wait()
    open_calls[name].remove(id)
    return 200, {}, b""


def start_all(kind):
    for name in CARRIERS:
        w.start(f"ts/ship/{name}/{kind}", [url, name])


def await_calls(kind):
    has_all = until(lambda: all(open_calls[name] == [f"ts/ship/{name}/{kind}"] for name in CARRIERS))
    given(has_all, f"the calls are {open_calls}")


with World(set=f"dispatcher.timeout={TIMEOUT_S}s") as w:
    url = _serve(carrier)
    w.serve("ts", TYPESCRIPT)
    workflow.set_limit(w.client, "ts/", "carrier", concurrency=1)
    time.sleep(2)
    start_all("early")
    await_calls("early")
    for name in "" if CONTROL else CARRIERS:
        w.signal(f"ts/ship/{name}/early", "give up")
        w.await_waiting(f"ts/ship/{name}/early", "delivered")
    may_answer.set()
    time.sleep(TIMEOUT_S * 0.6)
    end = time.monotonic() + TIMEOUT_S - 3
    start_all("slow")
    await_calls("slow")
    start_all("next")
    time.sleep(2)
    w.kill(*w.nodes("engine"))
    w.run("up")
    in_time(end - time.monotonic() > TIMEOUT_S / 2, "the restart came too late")
    over = until(lambda: [it for it in open_calls.values() if len(it) > 1], end - time.monotonic())
    verdict(not over, f"{end + 3 - time.monotonic():.0f} s before the timeout, these calls overlap: {over}")
