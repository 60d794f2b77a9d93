"""A cancel stops "steps that haven't begun". Twenty parcels are charged two at a time, and the workflow has
no handler, so `Cancelled` ends it. It is cancelled during the first two charges. No further parcel may be
charged. In asyncio the limiter is a semaphore inside an `asynccontextmanager`, and in TypeScript the usual
queue of promises. The SDKs of a4a6fed end the run there (give `--sdks FOLDER` to see that).
--control: asyncio takes the semaphore directly, and TypeScript asks `context.cancelled`.
"""

import time

from kit import workflows
from kit.case import CONTROL, finish, given, option, until
from kit.workflows import World, sdks
from metalog import workflow

if folder := option("--sdks", ""):
    workflows.PYTHON_SDK = f"{folder}/clients/python/src"
    workflows.TS_SDK = f"{folder}/clients/typescript/dist/index.js"

PYTHON = """
import contextlib
async def ship(context, control):
    semaphore = asyncio.Semaphore(2)
    @contextlib.asynccontextmanager
    async def slot():
        async with semaphore:
            yield
    async def parcel(n):
        async with semaphore if control else slot():
            await context.step(f"charge {n}", lambda key: bank(f"charge {n}", key, context.id),
                               cancellable=True)
    await asyncio.gather(*map(parcel, range(20)))
"""
TS = """
function limiter(free) {
  const queue = [];
  return async (job) => {
    if (free > 0) free--;
    else await new Promise((go) => queue.push(go));
    try {
      return await job();
    } finally {
      if (queue.length > 0) queue.shift()();
      else free++;
    }
  };
}
async function ship(context, control) {
  const limit = limiter(2);
  const charge = async (n) => {
    if (control && context.cancelled) return;
    await context.step(`charge ${n}`, (key) => bank(`charge ${n}`, key, context.id), { cancellable: true });
  };
  await Promise.all(Array.from({ length: 20 }, (_, n) => limit(() => charge(n))));
}
"""
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        gates = [w.bank.delay(f"charge {n}", id) for n in range(2)]
        w.start(id, CONTROL)
        for gate in gates:
            gate.await_it("a charge")
        given(workflow.cancel(w.client, id), "the cancel was refused")
        for gate in gates:
            gate.open()
        given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
        time.sleep(0.5)
        count = len(w.bank.effects(id))
        findings.append((sdk, count == 2, f"{w.describe(id)}, with {count} of 20 parcels charged"))
    finish(findings)
