"""A workflow gathers 3,000 waits, and is cancelled. It must end, and the process must serve others meanwhile.
--control: the gather takes `return_exceptions=True` (`allSettled`), so no result is held. --waits N.
"""

import time

from kit.case import CONTROL, finish, given, option, until
from kit.workflows import World, sdks
from metalog import workflow

PY = """
async def batch(context, input):
    await asyncio.gather(*(context.wait_for(f"customs {n}") for n in range(input[0])),
      return_exceptions=input[1])
async def other(context, _):
    return 1
"""
TS = """
async function batch(context, [count, control]) {
  await Promise[control ? "allSettled" : "all"](Array.from({ length: count }, (_,
    n) => context.waitFor("customs " + n)));
}
async function other(context) { return 1; }
"""
with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        process, count = (
            w.serve(sdk, TS if sdk == "ts" else PY),
            option("--waits", 3000 if sdk == "aio" else 8000),
        )
        id, other = f"{sdk}/batch/1", f"{sdk}/other/1"
        w.start(id, [count, CONTROL])
        w.await_waiting(id)
        given(workflow.cancel(w.client, id), "the cancel was refused")
        began = time.monotonic()
        time.sleep(1)
        w.start(other)
        until(lambda other=other: w.has_ended(other), 30, 0.3)
        bystander = f"a bystander is {w.describe(other)} after {time.monotonic() - began - 1:.0f} s"
        ended = until(lambda id=id: w.has_ended(id), max(0, began + 30 - time.monotonic()), 0.3)
        seen = f"{count} waits: {w.describe(id)} after {time.monotonic() - began:.0f} s; {bystander}"
        findings.append((sdk, bool(ended), seen))
        process.kill()
    finish(findings)
