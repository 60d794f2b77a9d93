"""docs/workflows.md: `untaken_count` counts the signals that a workflow has ended without taking. An account
has ten payments waiting when it is opened. It books five, hangs in the sixth, and is cancelled by force.
Right: the count is 4, as the list says. --control: it is cancelled in a wait after the sixth.
"""

import time

from kit.case import CONTROL, finish, given
from kit.workflows import World, sdks

PYTHON = """
async def account(context, _):
    await context.wait_for("open")
    for n in range(6):
        id = await context.wait_for("paid")
        await context.step(f"book {n}", lambda key: bank(id, key, context.id))
    await context.wait_for("close")
"""
TYPESCRIPT = """
async function account(context) {
  await context.waitFor("open");
  for (let n = 0; n < 6; n++) {
    const id = await context.waitFor("paid");
    await context.step(`book ${n}`, (key) => bank(id, key, context.id));
  }
  await context.waitFor("close");
}
"""


def try_with(sdk):
    w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
    gate = w.bank.delay("p5", id := f"{sdk}/account/1")
    for n in range(10):
        w.signal(id, "paid", f"p{n}", f"p{n}")
    w.start(id)
    w.await_waiting(id, "open")
    time.sleep(1)
    w.signal(id, "open")
    given(gate.reached.wait(30), "it didn't get to the sixth payment")
    if CONTROL:
        gate.open()
        w.await_waiting(id, "close")
    w.run("workflows", "cancel", id, "--force")
    gate.open()
    shown = w.show(id)
    count, listed = shown.untaken_count, len(shown.untaken)
    return sdk, count == listed == 4, f"it counts {count} and lists {listed}"


with World() as w:
    finish([try_with(sdk) for sdk in sdks("py", "aio", "ts")])
