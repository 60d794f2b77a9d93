"""docs/workflows.md: "To leave no signal behind, wait with `timeout=0` until that times out, and then
return at once. ... You can drain several events so, in turn or side by side." A tour ends by draining
`position`, which a van sends ten times a second, and then 500 `scan`s, which have all come before. Right:
it ends, and doesn't take each scan again and again. --control: it drains the scans first.
"""

import time

from kit.case import CONTROL, finish
from kit.workflows import World, sdks

SCANS = 500
PYTHON = """
async def tour(context, events):
    taken = dict.fromkeys(events, 0)
    for event in events:
        try:
            while True:
                await context.wait_for(event, timeout=0)
                taken[event] += 1
        except workflow.WaitTimeout:
            pass
    return taken
"""
TYPESCRIPT = """
async function tour(context, events) {
  const taken = {};
  for (const event of events) {
    try {
      for (taken[event] = 0; ; taken[event]++) await context.waitFor(event, { timeoutMs: 0 });
    } catch (error) {
      if (!(error instanceof workflow.WaitTimeout)) throw error;
    }
  }
  return taken;
}
"""


def try_with(w, sdk):
    id, after, takes = f"{sdk}/tour/1", 0, 0
    function = w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
    for number in range(SCANS):
        w.signal(id, "scan", number)
    w.start(id, ["scan", "position"] if CONTROL else ["position", "scan"])
    while takes < 6 * SCANS and w.signal(id, "position", "A1"):
        time.sleep(0.1)
        for record in w.client.records(id, after=after):
            after = record.seq
            takes += record.id.startswith("wait/") and record.id.endswith("/scan")
    function.kill()
    seen = f"after {takes} waits for {SCANS} scans, it is {w.describe(id)}"
    return sdk, bool(w.has_ended(id)), seen


with World() as w:
    finish([try_with(w, sdk) for sdk in sdks("py", "aio", "ts")])
