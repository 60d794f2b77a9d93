"""A `finally` block gives a notice one second, and then stops it. The notice's service never answers. The
workflow must end. Under asyncio a task of a TaskGroup raises at the deadline. In TypeScript the notice is
stored, raced and dropped, and a cancel has come during the `try` block.
--control: the notice stands after the block.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, control):
    async def deadline():
        await context.sleep("limit", 1)
        raise workflow.TerminalError("late")
    try:
        await context.step("ship", lambda key: bank("ship", key, context.id))
    finally:
        if not control:
            async with asyncio.TaskGroup() as group:
                group.create_task(context.step("notify", lambda key: asyncio.Event().wait(), droppable=True))
                group.create_task(deadline())
    async with asyncio.TaskGroup() as group:
        group.create_task(context.step("notify", lambda key: asyncio.Event().wait(), droppable=True))
        group.create_task(deadline())
"""
TS = """
async function ship(context, control) {
  const race = new AbortController();
  const notify = () => context.step("notify", () => new Promise(() => {}), { signal: race.signal });
  try {
    await context.step("ship", (key) => bank("ship", key, context.id));
  } finally {
    if (!control) {
      const notice = notify();
      await Promise.race([notice, context.sleep("limit", 1000)]).finally(() => race.abort());
    }
  }
  if (control) await Promise.race([notify(), context.sleep("limit", 1000)]).finally(() => race.abort());
}
"""
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        slow = w.bank.delay("ship", id := f"{sdk}/ship/1")
        w.start(id, CONTROL)
        slow.await_it("the shipping")
        if sdk == "ts":
            given(workflow.cancel(w.client, id), "the cancel was refused")
        slow.open()
        findings.append((sdk, bool(until(lambda id=id: w.has_ended(id), 30)), w.describe(id)))
    finish(findings)
