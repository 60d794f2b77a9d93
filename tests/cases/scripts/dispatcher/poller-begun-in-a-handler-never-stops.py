"""The first carrier declines, and the handler falls back on a second. It tracks the parcel in the background,
by steps. "background" never awaits the tracker, and returns. In "group" the tracker's sibling is declined.
Right: the workflow ends, as in the previous release.
--control: the fallback follows the handler.
"""

from kit import workflows
from kit.case import CONTROL, finish, until

PY = """
import itertools
def decline(key):
    raise workflow.TerminalError("no")
async def track(context):
    for n in itertools.count():
        await context.step(f"track {n}", lambda key: asyncio.sleep(0.1), cancellable=True)
async def fall_back(plan, context, control):
    try:
        await context.step("first carrier", decline)
    except workflow.TerminalError:
        if not control:
            return await plan()
    await context.step("note", str)
    await plan()
async def background(context, control):
    async def plan():
        tracker = asyncio.create_task(track(context))
        await context.step("second carrier", lambda key: asyncio.sleep(0.5))
    await fall_back(plan, context, control)
async def group(context, control):
    async def plan():
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(track(context))
            tasks.create_task(context.step("second carrier", decline))
    await fall_back(plan, context, control)
"""
TS = """
const nap = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const track = async (context) => {
  for (let n = 0; ; n++) await context.step(`track ${n}`, () => nap(100), { cancellable: true });
};
async function background(context, control) {
  try {
    await context.step("first carrier", () => { throw new workflow.TerminalError("no"); });
  } catch {
    if (!control) {
      void track(context);
      await context.step("second carrier", () => nap(500));
      return;
    }
  }
  await context.step("note", () => 1);
  void track(context);
  await context.step("second carrier", () => nap(500));
}
"""
with workflows.World() as w:
    w.serve("aio", PY)
    w.serve("ts", TS)
    ids = ["ts/background/1", "aio/background/1", "aio/group/1"]
    for id in ids:
        w.start(id, CONTROL)
    until(lambda: all(map(w.has_ended, ids)), 60)
    finish([(id, bool(w.has_ended(id)), f"{w.describe(id)}, {len(w.ids(id))} records") for id in ids])
