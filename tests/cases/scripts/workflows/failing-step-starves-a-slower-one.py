"""A workflow asks two carriers at once, and takes the first answer. One is down, and the other answers each
request in two seconds. "Nothing stops a plain step. It is retried until it has an outcome." So the healthy
carrier's answer must be recorded, and win the race.

In the control the healthy carrier answers at once.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, seconds):
    async def slow(key):
        await asyncio.sleep(seconds)
        return await bank("slow", key, context.id)
    down = context.step("down", lambda key: bank("down", key, context.id), cancellable=True)
    race = [asyncio.create_task(down), asyncio.create_task(context.step("slow", slow))]
    done, _ = await asyncio.wait(race, return_when=asyncio.FIRST_COMPLETED)
    race[0].cancel()
    return done.pop().result()
"""
TS = """
async function ship(context, seconds) {
  const race = new AbortController(), pause = () => new Promise((done) => setTimeout(done, seconds * 1000));
  return await Promise.race([
    context.step("down", (key) => bank("down", key, context.id), { signal: race.signal }),
    context.step("slow", (key) => pause().then(() => bank("slow", key, context.id))),
  ]).finally(() => race.abort());
}
"""

with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        w.bank.fail("down", id := f"{sdk}/ship/1", 10**6)
        w.start(id, 0 if CONTROL else 2)
        until(lambda: w.has_ended(id) or w.calls[id] > 12 or not w.cli("workflows", "retry", id), 50)
        seen = (
            f"after {w.calls[id]} calls, and {w.bank.calls['slow', id]} good answers, it is {w.describe(id)}"
        )
        findings.append((sdk, w.show(id).result == "slow", seen))
    finish(findings)
