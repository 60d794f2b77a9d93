"""A carrier takes one call at a time. A workflow has a step that pauses. Beside that, it sleeps, drops its
slow call at a deadline, and waits for another limit. The only engine is killed, and started again. Right: the
carrier gets no further call before the slow one's timeout. --control: no step pauses.
"""

import threading
import time

from kit.case import CONTROL, given, in_time, until, verdict
from kit.workflows import World, _serve
from metalog import workflow

TIMEOUT_S = 20
TYPESCRIPT = """
async function ship(context, order) {
  const book = async () => void (await fetch(order.url, { method: "POST", body: context.id }));
  const poll = async () => { if (order.pauses) throw new workflow.RetryAfter(600_000); };
  const polled = context.step("poll", poll);
  await context.sleep("pack", order.sleepMs);
  const drop = new AbortController(), { signal } = drop;
  await Promise.race([context.step("book", book, { limit: "dhl", signal }),
    context.sleep("deadline", order.deadlineMs, { signal })]);
  drop.abort();
  await Promise.all([polled, context.step("rebook", async () => 1, { limit: "ups" })]);
}
"""
calls = []


def carrier(_, body):
    calls.append(body.decode())
    threading.Event().wait()


with World(set=f"dispatcher.timeout={TIMEOUT_S}s") as w:
    order = {"url": _serve(carrier), "pauses": not CONTROL}
    w.serve("ts", TYPESCRIPT)
    workflow.set_limit(w.client, "ts/", "dhl", concurrency=1)
    w.start(slow := "ts/ship/slow", order | {"sleepMs": (TIMEOUT_S + 2) * 1000, "deadlineMs": 500})
    given(until(lambda: calls, 60), "the step wasn't called")
    end = time.monotonic() + TIMEOUT_S - 3
    w.start("ts/ship/next", order | {"pauses": False, "sleepMs": 1, "deadlineMs": 600_000})
    given(until(lambda: w.show(slow).limit == "ups"), w.describe(slow))
    given(len(calls) == 1, f"before the crash, the calls are {calls}")
    w.kill(*w.nodes("engine"))
    w.run("up")
    in_time(end - time.monotonic() > TIMEOUT_S / 2, "the restart came too late")
    until(lambda: len(calls) > 1, end - time.monotonic())
    verdict(
        len(calls) == 1, f"{end + 3 - time.monotonic():.0f} s before the timeout, the carrier has {calls}"
    )
