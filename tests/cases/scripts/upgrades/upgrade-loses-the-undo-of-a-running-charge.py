"""Release 0.3.0 has made a charge and has yet to record it, when all is stopped for the upgrade. The new code
gives the charge an `undo`, as the changelog asks. The workflow then fails, and "the undo of each step that
may have had its effect runs". METALOG_OLD_BINARY names the program of 0.3.0, in its checkout.

- `deadline`: the charge races a deadline, which passes during the upgrade. The workflow drops the charge,
sends a notice, and fails. In the control it sends no notice. - `refused`: the first call of the new release
is refused, as "already paid". In the control the new release has made the unrecorded charge too.
"""

import time
from pathlib import Path

import kit.local
import kit.workflows
from kit.case import BIN, CONTROL, PYTHON_SDK, TS_SDK, finish, old_binary, until
from kit.workflows import World, sdks

PYTHON = """
def pay(context, refuses):
    async def charge(key):
        if refuses:
            raise workflow.TerminalError("already paid")
        await bank("charge", key, context.id)
        await bank("answer", key, context.id)
    undo = {"undo": lambda key, done: bank("refund", key, context.id)}
    return context.step("charge", charge, **(undo if NEW else {}))
async def refused(context, _):
    await pay(context, NEW == 2)
async def deadline(context, control):
    race = [asyncio.create_task(pay(context, False)), asyncio.create_task(context.sleep("limit", 10))]
    await asyncio.wait(race, return_when=asyncio.FIRST_COMPLETED)
    race[0].cancel()
    if not control:
        await context.step("notify", lambda key: None)
    raise workflow.TerminalError("too late")
"""
TS = """
function pay(context, refuses, signal) {
  async function charge(key) {
    if (refuses) throw new workflow.TerminalError("already paid");
    await bank("charge", key, context.id);
    await bank("answer", key, context.id);
  }
  return context.step("charge", charge,
      { signal, undo: NEW ? (key) => bank("refund", key, context.id) : undefined });
}
async function refused(context) { await pay(context, NEW === 2); }
async function deadline(context, control) {
  const race = new AbortController();
  await Promise.race([pay(context, false, race.signal), context.sleep("limit", 10000)]);
  race.abort();
  if (!control) await context.step("notify", () => null);
  throw new workflow.TerminalError("too late");
}
"""
old = old_binary("0.3.0")
clients = Path(old).resolve().parents[2] / "clients"


def install(*paths):
    kit.local.BIN, kit.workflows.PYTHON_SDK, kit.workflows.TS_SDK = map(str, paths)


def deploy(version):
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, f"const NEW = {version};{TS}" if sdk == "ts" else f"NEW = {version}{PYTHON}")


def stop_in_the_charge(ids):
    gates = [w.bank.delay("answer", id) for id in ids]
    for id in ids:
        w.run("workflows", "start", id, str(CONTROL).lower())
    for gate in gates:
        gate.await_it("a charge")
    for process in w.processes:
        process.kill()


deadlines = [f"{sdk}/deadline/1" for sdk in sdks("aio", "ts")]
refusals = [f"{sdk}/refused/1" for sdk in sdks("py", "aio", "ts")]
install(old, clients / "python/src", clients / "typescript/dist/index.js")
w = World(set="dispatcher.timeout=4s")
del w.flags[-2:]  # 0.3.0 has no `retention.ids`.
with w:
    deploy(0)
    stop_in_the_charge(deadlines + refusals * (not CONTROL))
    w.run("down")
    time.sleep(11)
    install(BIN, PYTHON_SDK, TS_SDK)
    w.run("up")
    w.run("append", deadlines[0], "a note")  # Any record shows the run that the time has passed.
    w.run("append", deadlines[-1], "a note")
    if CONTROL:
        deploy(1)
        stop_in_the_charge(refusals)
    deploy(2)
    until(lambda: all(map(w.has_ended, deadlines + refusals)), 90)
    finish(
        [
            (
                id,
                w.bank.effects(id) == ["charge", "refund"],
                f"it is {w.describe(id)}, with {w.bank.effects(id)}",
            )
            for id in deadlines + refusals
        ]
    )
