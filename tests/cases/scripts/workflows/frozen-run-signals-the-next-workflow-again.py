"""`context.signal` signals exactly once. One run of an order is frozen just before it sends a deposit to a
till. The next run sends it. The till books it and ends, `trim --forget` takes it, and its ID is started
again. The order still waits, and has the signal in its history. Then the frozen process wakes. The deposit
must not be booked a second time. --control: the frozen process is killed instead.
"""

import signal
import time

from kit.callers import is_stopped
from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
import signal
async def till(context, day):
    amount = await context.wait_for("deposit")
    await context.step("book", lambda key: bank(f"{amount} on {day}", key + day, context.id))
async def order(context, till):
    await context.step("charge", lambda key: bank("charge", key, context.id))
    if FREEZES: signal.raise_signal(signal.SIGSTOP)
    await context.signal(till, "deposit", 100)
    await context.wait_for("review")
"""
TS = """
async function till(context, day) {
  const amount = await context.waitFor("deposit");
  await context.step("book", (key) => bank(`${amount} on ${day}`, key + day, context.id));
}
async function order(context, till) {
  await context.step("charge", (key) => bank("charge", key, context.id));
  if (FREEZES) process.kill(process.pid, "SIGSTOP");
  await context.signal(till, "deposit", 100);
  await context.waitFor("review");
}
"""
with World(set=["dispatcher.timeout=2s", "retention.chosen_ids=0"]) as w:
    frozen = {}
    for sdk in sdks("py", "aio", "ts"):
        source, id, till = TS if sdk == "ts" else PYTHON, f"{sdk}/order/1", f"{sdk}/till/1"
        healthy = w.serve(sdk, source.replace("FREEZES", "0"))
        w.start(till, "Monday")
        w.await_waiting(till)
        frozen[sdk] = w.serve(sdk, source.replace("FREEZES", "1"))
        w.start(id, till)
        given(until(lambda sdk=sdk: is_stopped(frozen[sdk])), "the run didn't begin")
        w.routes[sdk] = healthy
        w.await_waiting(id, "review")
        given(until(lambda till=till: w.has_ended(till)), "the till didn't end")
    w.trim(forget=True)
    time.sleep(2)
    findings = []
    for sdk, process in frozen.items():
        w.start(till := f"{sdk}/till/1", "Tuesday")
        w.await_waiting(till)
        process.kill() if CONTROL else process.send_signal(signal.SIGCONT)
        until(lambda: w.has_ended(till), 3)
        findings.append(
            (
                sdk,
                w.bank.effects(till) == ["100 on Monday"],
                f"for one deposit the till booked {w.bank.effects(till)}",
            )
        )
    finish(findings)
