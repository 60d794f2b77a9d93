"""A shipment asks a carrier for a label, under a limit, and races that against a deadline of 3 s, after which
it goes by van. The carrier's first answer is an error. The retry waits for its turn, which is far off, since
the limit allows one call in 100 s. Right: the deadline comes on time, as docs/workflows.md says of
`context.sleep`. --control: another shipment has used the turn, so the step waits just as long, but hasn't
failed. --busy: the limit is `concurrency=1`, and twenty shipments that take 2 s each have queued meanwhile.
--sdk=aio,ts.
"""

import sys
import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

DEADLINE_S, PATIENCE_S = 3, 20
IS_BUSY = "--busy" in sys.argv
PYTHON = """
async def other(context, seconds):
    await context.step("label", lambda key: asyncio.sleep(seconds), limit="dhl")
async def ship(context, seconds):
    book = lambda key: bank("label", key, context.id)
    label = asyncio.create_task(context.step("label", book, limit="dhl", cancellable=True))
    deadline = asyncio.create_task(context.sleep("deadline", seconds))
    await asyncio.wait([label, deadline], return_when=asyncio.FIRST_COMPLETED)
    if label.done():
        deadline.cancel()
        return label.result()
    label.cancel()
    return await context.step("van", lambda key: bank("van", key, context.id))
"""
TS = """
async function other(context, seconds) {
  await context.step("label", () => new Promise((done) => setTimeout(done, seconds * 1000)),
      { limit: "dhl" });
}
async function ship(context, seconds) {
  const race = new AbortController();
  const { signal } = race;
  const label = context.step("label", (key) => bank("label", key, context.id), { limit: "dhl", signal });
  const first = await Promise.race([label, context.sleep("deadline", seconds * 1000, { signal })]);
  race.abort();
  return first ?? (await context.step("van", (key) => bank("van", key, context.id)));
}
"""


def queue_others(sdk):
    for number in range(20 if IS_BUSY else 1):
        w.start(f"{sdk}/other/{number}", 2 if IS_BUSY else 0)
    if IS_BUSY:
        w.await_waiting(f"{sdk}/other/19")
    else:
        given(until(lambda: w.has_ended(f"{sdk}/other/0"), 30), "the other shipment didn't get its turn")


with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        id = f"{sdk}/ship/1"
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        workflow.set_limit(
            w.client, f"{sdk}/", "dhl", **({"concurrency": 1} if IS_BUSY else {"per_second": 0.01})
        )
        w.bank.fail("label", id)
        if CONTROL:
            queue_others(sdk)
        gate = w.bank.delay("label", id)
        w.start(id, DEADLINE_S)
        given(until(lambda id=id: "sleep/deadline" in w.ids(id), 30), w.describe(id))
        due = time.monotonic() + DEADLINE_S
        if not CONTROL:
            given(gate.reached.wait(30), w.describe(id))
            if IS_BUSY:
                queue_others(sdk)
        gate.open()
        until(lambda id=id: w.has_ended(id), DEADLINE_S + PATIENCE_S)
        late = time.monotonic() - due
        said = f"{late:.1f} s after its deadline it is {w.describe(id)}, after {w.calls[id]} runs"
        findings.append((sdk, bool(w.has_ended(id)), said))
    finish(findings)
