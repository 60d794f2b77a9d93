"""A carrier takes one call at a time. A workflow is ended by force during its slow call, and a second waits.
The only engine is killed, and started again. Right: the carrier gets no further call before the slow one's
timeout. --drop: the workflow drops its step and completes instead. --control: it doesn't end.
"""

import sys
import threading
import time

from kit.case import CONTROL, given, in_time, until, verdict
from kit.workflows import World, _serve
from metalog import workflow

TIMEOUT_S = 40
TYPESCRIPT = """
async function ship(context, url) {
  const book = async () => void (await fetch(url, { method: "POST", body: context.id }));
  const drop = new AbortController();
  await Promise.race([context.step("book", book, { limit: "dhl", signal: drop.signal }),
    context.waitFor("give up")]);
  drop.abort();
}
"""
calls = []


def carrier(_, body):
    calls.append(body.decode())
    threading.Event().wait()


with World(set=f"dispatcher.timeout={TIMEOUT_S}s") as w:
    url = _serve(carrier)
    w.serve("ts", TYPESCRIPT)
    workflow.set_limit(w.client, "ts/", "dhl", concurrency=1)
    time.sleep(2)
    end = time.monotonic() + TIMEOUT_S - 3
    w.start(slow := "ts/ship/slow", url)
    given(until(lambda: calls), "the step wasn't called")
    w.start("ts/ship/next", url)
    if not CONTROL:
        w.signal(slow, "give up") if "--drop" in sys.argv else w.run("workflows", "cancel", slow, "--force")
        given(until(lambda: w.has_ended(slow), 30), w.describe(slow))
    time.sleep(2)
    given(len(calls) == 1, f"before the crash, the calls are {calls}")
    w.kill(*w.nodes("engine"))
    w.run("up")
    in_time(end - time.monotonic() > TIMEOUT_S / 2, "the restart came too late")
    until(lambda: len(calls) > 1, end - time.monotonic())
    verdict(
        len(calls) == 1, f"{end + 3 - time.monotonic():.0f} s before the timeout, the carrier has {calls}"
    )
