"""A workflow starts more others at once than a run has under way. Each must be started."""

from kit.case import finish, until
from kit.workflows import World, sdks

COUNT = 600
PYTHON = """
async def fan(context, input):
    count, marked = input
    starts = (context.start(f"idle/{context.id}/{n}", cancellable=marked) for n in range(count))
    return sum(await asyncio.gather(*starts))
"""
TS = """
async function fan(context, [count, cancellable]) {
  const start = (_, n) => context.start(`idle/${context.id}/${n}`, null, { cancellable });
  return (await Promise.all(Array.from({ length: count }, start))).filter(Boolean).length;
}
"""
with World(set="dispatcher.timeout=600s") as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        for marked in False, True:
            w.start(id := f"{sdk}/fan/{marked}", [COUNT, marked])
            until(lambda id=id: w.has_ended(id), 180)
            findings.append((id, w.show(id).result == COUNT, w.describe(id)))
    finish(findings)
