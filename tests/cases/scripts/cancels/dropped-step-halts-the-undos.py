"""A workflow waits for an address, and books a carrier for it, with an `undo`. It races the booking against a
further address, and drops the loser, as docs/cancelling.md says. The second address gets into the log just
before the booking's result: here the booking is a blocking call, so that this takes no luck. The workflow
then fails. Its code never changes, so it must refund its charge and end.

In the control, the second wait is for an event of another name.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, event):
    call = lambda what: lambda key, *done: bank(what, key, context.id)
    await context.step("charge", call("charge"), undo=call("refund"))
    await context.wait_for("address")
    booking = context.step("book", lambda key: _bank("book", key, context.id), undo=call("unbook"))
    race = [asyncio.create_task(booking), asyncio.create_task(context.wait_for(event))]
    await asyncio.wait(race, return_when=asyncio.FIRST_COMPLETED)
    for task in race:
        task.cancel()
    raise workflow.TerminalError("we don't deliver there")
"""
TS = """
import { execFileSync } from "node:child_process";
const POST = "fetch(process.env.BANK, { method: 'POST', body: process.argv[1] })";
const blockingBank = (...words) => void execFileSync("node", ["-e", POST, JSON.stringify(words)]);
async function ship(context, event) {
  const call = (what) => (key) => bank(what, key, context.id);
  await context.step("charge", call("charge"), { undo: call("refund") });
  await context.waitFor("address");
  const race = new AbortController(), { signal } = race;
  await Promise.race([
    context.step("book", (key) => blockingBank("book", key, context.id), { undo: call("unbook"), signal }),
    context.waitFor(event, { signal }),
  ]);
  race.abort();
  throw new workflow.TerminalError("we don't deliver there");
}
"""
EVENT = "new address" if CONTROL else "address"

with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        gate = w.bank.delay("book", id := f"{sdk}/ship/1")
        w.start(id, EVENT)
        w.signal(id, "address")
        gate.await_it("the booking")
        w.signal(id, EVENT)
        gate.open()
        until(lambda: w.has_ended(id) or w.calls[id] > 5, 30)
        books = w.bank.effects(id)
        right = bool(w.has_ended(id)) and books == ["charge", "book", "unbook", "refund"]
        findings.append((sdk, right, f"it is {w.describe(id)}, and the bank has {books}"))
    finish(findings)
