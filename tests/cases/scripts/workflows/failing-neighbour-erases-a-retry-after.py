"""A shipment makes two steps at once, at a provider that is in trouble. One is told to come back in an hour,
and raises `RetryAfter(3600)`. The other gets an ordinary error at about the same time, and has `retries=0`,
as every step has from its second run on. Right: the first step is called once, "and no sooner" again.
--control: the other step fails a second later. Forty shipments try, with gaps of 0 to 4 ms between the two
answers. --sdk=aio,ts.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

COUNT = 40
PYTHON = """
async def ship(context, gap):
    answered = asyncio.Event()
    async def label(key):
        await bank("label", key, context.id)
        answered.set()
        await asyncio.sleep(max(-gap, 0))
        raise workflow.RetryAfter(3600)
    async def pickup(key):
        await asyncio.wait([asyncio.create_task(answered.wait())], timeout=2)
        await asyncio.sleep(max(gap, 0))
        raise OSError("the provider is down")
    await asyncio.gather(context.step("label", label), context.step("pickup", pickup, retries=0))
"""
TS = """
async function ship(context, gap) {
  const sleep = (seconds) => seconds > 0 && new Promise((done) => setTimeout(done, seconds * 1000));
  let answer;
  const answered = new Promise((done) => (answer = done));
  async function label(key) {
    await bank("label", key, context.id);
    answer();
    await sleep(-gap);
    throw new workflow.RetryAfter(3_600_000);
  }
  async function pickup() {
    await Promise.race([answered, sleep(2)]);
    await sleep(gap);
    throw new Error("the provider is down");
  }
  await Promise.all([context.step("label", label), context.step("pickup", pickup, { retries: 0 })]);
}
"""

with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        ids = [f"{sdk}/ship/{number}" for number in range(COUNT)]
        for number, id in enumerate(ids):
            w.start(id, 1 if CONTROL else -(number % 5) / 1000)
            time.sleep(0.05)
        given(until(lambda ids=ids: all(w.calls[id] >= 3 for id in ids), 60), "they weren't called again")
        early = [id for id in ids if w.bank.calls["label", id] > 1]
        said = f"{len(early)} of {COUNT} were called again within seconds"
        findings.append(
            (sdk, not early, said + (f", as with the history {w.ids(early[0])[2:8]}" if early else ""))
        )
    finish(findings)
