"""A child workflow makes 60 charges of a tenth of a second each. It is erased after the second.
Right: erasing a workflow ends it, and a parent that awaits it gets a `TerminalError` (docs/workflows.md). The
steps of the next three seconds are excused.
--control: its third charge takes four seconds, so that it appends nothing for a while after the erasure.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def bill(context, address):
    for n in range(60):
        await context.step(f"charge {n}", lambda key: time.sleep(0.1) or bank(f"charge {n}", key, context.id))
    return address
async def parent(context, child):
    return await context.child(child, "ada@example.com")
"""
TYPESCRIPT = """
const pause = () => new Promise((resolve) => setTimeout(resolve, 100));
async function bill(context, address) {
  for (let n = 0; n < 60; n++)
    await context.step(`charge ${n}`, (key) => pause().then(() => bank(`charge ${n}`, key, context.id)));
  return address;
}
async function parent(context, child) {
  return await context.child(child, "ada@example.com");
}
"""


def trial(w, sdk):
    w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
    parent, child = f"{sdk}/parent/1", f"{sdk}/bill/1"
    gate = w.bank.delay("charge 2", child)
    if not CONTROL:
        gate.open()
    w.start(parent, child)
    given(until(lambda: len(w.bank.effects(child)) >= 2), "the child made no charges")
    w.client.erase(child)
    at_erasure = len(w.bank.effects(child))
    given(at_erasure < 20, "the erasure came too late")
    time.sleep(3)
    excused = len(w.bank.effects(child)) + 1
    time.sleep(1)
    gate.open()
    ended = until(lambda: w.has_ended(parent), 60)
    given(ended, w.describe(parent))
    given(until(lambda: not list(w.client.held(child)), 60), "the child never ended")
    made = len(w.bank.effects(child))
    seen = f"{made - at_erasure} charges followed the erasure, and the parent has {w.describe(parent)}"
    return sdk, made <= excused and ended.state == "failed", seen


with World() as w:
    finish([trial(w, sdk) for sdk in sdks("py", "aio", "ts")])
