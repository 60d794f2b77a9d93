"""A charge with `attempts=1` is under way when a step beside it fails for a run, in an inner step. Nothing
crashes or times out, and the bank answers the charge. Right: the workflow completes. --control: that step has
no inner step.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    async def charge(key):
        await bank("charge", key, context.id)
        await asyncio.sleep(4)
    book = lambda key: bank("book", key, context.id)
    await asyncio.gather(
        context.step("charge", charge, attempts=1),
        context.step("arrange", book if %d else lambda key: context.step("book", book)),
    )
"""
TYPESCRIPT = """
async function ship(context) {
  async function charge(key) {
    await bank("charge", key, context.id);
    await new Promise((done) => setTimeout(done, 4000));
  }
  const book = (key) => bank("book", key, context.id);
  await Promise.all([
    context.step("charge", charge, { attempts: 1 }),
    context.step("arrange", %d ? book : () => context.step("book", book)),
  ]);
}
"""
with World() as w:
    ids = {sdk: f"{sdk}/ship/1" for sdk in sdks("aio", "ts")}
    for sdk, id in ids.items():
        w.serve(sdk, (TYPESCRIPT if sdk == "ts" else PYTHON) % CONTROL)
        w.bank.fail("book", id, times=4)
        w.start(id)
    until(lambda: all(map(w.has_ended, ids.values())), 90, 1)
    finish(
        [
            (sdk, w.show(id).state == "completed", f"{w.describe(id)}, {w.bank.effects(id)}")
            for sdk, id in ids.items()
        ]
    )
