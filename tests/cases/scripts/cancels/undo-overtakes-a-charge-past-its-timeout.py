"""A charge with `attempts=1` outlasts the function's timeout, so its workflow fails. In the same process, the
undo must wait for the charge. Another process can't know of it, so there the undo fences `done.key`, and the
late charge must have no effect.
"""

import threading

from kit.case import Stopwatch, finish, given, until
from kit.workflows import World, sdks

TIMEOUT_S = 4
PYTHON = """
async def refunding(context, _):
    charge = lambda key: bank("charge", key, context.id)
    await context.step("charge", charge, attempts=1, undo=lambda key, _: bank("refund", key, context.id))
async def fencing(context, _):
    charge = lambda key: bank("charge", key, context.id)
    fence = lambda key, done: bank(f"fence {done.key}", key, context.id)
    await context.step("charge", charge, attempts=1, undo=fence)
"""
TS = """
const pay = (context, undo) =>
  context.step("charge", (key) => bank("charge", key, context.id), { attempts: 1, undo });
async function refunding(context) { await pay(context, (key) => bank("refund", key, context.id)); }
async function fencing(context) {
  await pay(context, (key, done) => bank(`fence ${done.key}`, key, context.id));
}
"""


def try_with(sdk, name, expected):
    source, id = TS if sdk == "ts" else PYTHON, f"{sdk}/{name}/1"
    first = w.serve(sdk, source)
    later = w.serve(sdk, source) if name == "fencing" else first
    gate, idle = w.bank.delay("charge", id), threading.Semaphore()

    def route(_, *call):
        """A cold start may outlast the timeout, and no twin may run before the charge is at the bank."""
        while not gate.reached.is_set():
            if idle.acquire(timeout=0.05) and not gate.reached.is_set():
                answer = w.forward(first, *call)
                idle.release()
                return answer
        return w.forward(later, *call)

    w.route = route
    watch = Stopwatch()
    w.start(id)
    given(until(lambda: w.has_ended(id) or w.show(id).step == "$undo charge", 120), w.describe(id))
    gate.open()
    given(until(lambda: w.bank.calls["charge", id], 120), w.describe(id))
    if w.bank.effects(id)[:1] == ["refund"]:
        watch.given_under(3 * TIMEOUT_S)  # After three timeouts, a call counts as lost.
    given(until(lambda: w.has_ended(id), 120), w.describe(id))
    return f"{sdk}, {name}", w.bank.effects(id) == expected, f"the books are {w.bank.effects(id)}"


with World(set=f"dispatcher.timeout={TIMEOUT_S}s") as w:
    ways = {"refunding": ["charge", "refund"], "fencing": []}
    finish([try_with(sdk, *way) for sdk in sdks("py", "aio", "ts") for way in ways.items()])
