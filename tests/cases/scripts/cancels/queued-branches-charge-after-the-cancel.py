"""On cancel, running steps finish and no new one starts. A workflow charges five parcels, two at a time
behind a semaphore, and waits for each one's scan. It is cancelled while two wait and three haven't begun.
It refunds what it has charged. No parcel may be charged after the cancel, or at least none may stay
charged. --control: no semaphore, so all five branches are pending at the cancel.
"""

import sys
import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def order(context, at_once):
    limit, charged = asyncio.Semaphore(at_once), []
    async def parcel(n):
        async with limit:
            await context.step(f"charge {n}", lambda key: bank(f"charge {n}", key, context.id),
                               cancellable=True)
            charged.append(n)
            await context.wait_for(f"scan {n}")
    try:
        await asyncio.gather(*map(parcel, range(5)))
    except workflow.Cancelled:
        for n in sorted(charged):
            await context.step(f"refund {n}", lambda key: bank(f"refund {n}", key, context.id))
        raise
"""
TS = """
async function order(context, atOnce) {
  const [queue, charged] = [[], []];
  let free = atOnce;
  async function parcel(n) {
    if (free > 0) free--;
    else await new Promise((resolve) => queue.push(resolve));
    try {
      if (context.cancelled) return;
      await context.step(`charge ${n}`, (key) => bank(`charge ${n}`, key, context.id), { cancellable: true });
      charged.push(n);
      await context.waitFor(`scan ${n}`);
    } finally {
      queue.length > 0 ? queue.shift()() : free++;
    }
  }
  try {
    await Promise.all([0, 1, 2, 3, 4].map(parcel));
  } catch (error) {
    if (error instanceof workflow.Cancelled)
      for (const n of [...charged].sort())
          await context.step(`refund ${n}`, (key) => bank(`refund ${n}`, key, context.id));
    throw error;
  }
}
"""
if "--unaware" in sys.argv:
    TS = TS.replace("if (context.cancelled) return;", "")
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/order/1"
        w.start(id, 5 if CONTROL else 2)
        w.await_waiting(id, "scan 1")
        before = w.bank.effects(id)
        given(workflow.cancel(w.client, id), "the cancel was refused")
        given(until(lambda id=id: w.has_ended(id)), f"it didn't end: {w.describe(id)}")
        time.sleep(0.5)
        after = w.bank.effects(id)[len(before) :]
        kept = [
            it
            for it in before + after
            if it.startswith("charge") and it.replace("charge", "refund") not in after
        ]
        findings.append((sdk, not kept, f"after the cancel the bank booked {after}; never refunded: {kept}"))
    finish(findings)
