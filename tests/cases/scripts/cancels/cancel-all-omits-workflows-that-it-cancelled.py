"""docs/managing-workflows.md: `retry_all` and `cancel_all` "return the IDs that they reached". One call of
`cancel_all` cancels 170 workflows. It must name them all, or raise an error.

- "checkpoints": there is no fault, but 40 of them make a checkpoint after each step. This takes a race, so it
  is tried up to eight times.
- "lost answer": the connection breaks as the engine answers, and the SDK sends the request again.

--control: they all only wait, and no answer is lost.
"""

import time

import metalog
from kit.case import CONTROL, finish, given, until
from kit.proxies import Link
from kit.workflows import World
from metalog import workflow

TYPESCRIPT = """
async function work(context, isBusy) {
  if (!isBusy) return await context.waitFor("scan");
  await context.step("poll", () => new Promise((done) => setTimeout(done, 20)), { cancellable: true });
  return new workflow.Checkpoint(true);
}
"""


def cancel(client, prefix, busy):
    ids = [f"{prefix}{n:03}" for n in range(170)]
    for n, id in enumerate(ids):
        w.start(id, n >= len(ids) - busy)
    for id in ids[: len(ids) - busy]:
        w.await_waiting(id)
    try:
        named = workflow.cancel_all(client, prefix)
    except metalog.MetalogError as error:
        return True, f"it failed: {error}"
    given(until(lambda: all(w.show(id).state == "cancelled" for id in ids), 30), "not all were cancelled")
    return sorted(named) == ids, f"it cancelled {len(ids)} workflows, and returned {len(named)} IDs"


def lose_answer():
    time.sleep(0.5)
    link.break_connections()
    return Link.DROP


with World() as w:
    w.serve("ts", TYPESCRIPT)
    for attempt in range(8):
        raced = cancel(w.client, f"ts/work/{attempt}/", 0 if CONTROL else 40)
        if not raced[0]:
            break
    link = Link(w.addresses[0])
    if not CONTROL:
        link.on_reply(b'"workflows"', lose_answer)
    finish(
        [("checkpoints", *raced), ("lost answer", *cancel(metalog.Client(link.address), "ts/work/lost/", 0))]
    )
