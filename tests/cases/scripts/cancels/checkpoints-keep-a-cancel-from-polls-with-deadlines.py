"""docs/cancelling.md: a polling loop "may go on for 10 more sleeps or 100 more steps before the cancel
reaches it". Here each poll races a sleep that is its deadline, and a checkpoint follows every five. Right: it
ends within 300 polls of its cancel. --control: there are no checkpoints.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def track(context, polls):
    for n in range(polls):
        poll = asyncio.ensure_future(context.step(f"poll {n}", lambda key: bank("poll", key, context.id)))
        deadline = asyncio.ensure_future(context.sleep(f"deadline {n}", 60))
        done, _ = await asyncio.wait([poll, deadline], return_when=asyncio.FIRST_COMPLETED)
        for task in done:
            task.result()
        deadline.cancel()
    return workflow.Checkpoint(polls)
"""
TYPESCRIPT = """
async function track(context, polls) {
  for (let n = 0; n < polls; n++) {
    const race = new AbortController();
    await Promise.race([
      context.step(`poll ${n}`, (key) => bank("poll", key, context.id)),
      context.sleep(`deadline ${n}`, 60_000, { signal: race.signal }),
    ]).finally(() => race.abort());
  }
  return new workflow.Checkpoint(polls);
}
"""


def try_with(sdk):
    w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
    w.start(id := f"{sdk}/track/1", 100_000 if CONTROL else 5)
    given(until(lambda: w.bank.effects(id), 60), w.describe(id))
    w.run("workflows", "cancel", id)
    before = len(w.bank.effects(id))

    def polls():
        return len(w.bank.effects(id)) - before

    given(until(lambda: w.has_ended(id) or polls() > 300, 120), w.describe(id))
    return sdk, polls() <= 300, f"{polls()} polls after its cancel, it is {w.describe(id)}"


with World() as w:
    finish([try_with(sdk) for sdk in sdks("aio", "ts")])
