"""A till takes deposits until it is closed. It then drains its signals with `timeout=0`, and returns at once,
which is all that a workflow can do. Senders go on until `signal` returns false. Right: each deposit is either
counted or refused. --control: the senders have stopped before the till is closed.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from kit.case import CONTROL, finish
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def till(context, _):
    await context.wait_for("close")
    total = 0
    try:
        while True:
            total += await context.wait_for("deposit", timeout=0)
    except workflow.WaitTimeout:
        return total
"""
TYPESCRIPT = """
async function till(context) {
  await context.waitFor("close");
  let total = 0;
  try {
    for (;;) total += await context.waitFor("deposit", { timeoutMs: 0 });
  } catch (error) {
    if (!(error instanceof workflow.WaitTimeout)) throw error;
    return total;
  }
}
"""
with World() as w, ThreadPoolExecutor(4) as pool:

    def count_lost(id):
        w.start(id)
        for accepted in itertools.count():
            if accepted == 3:
                w.signal(id, "close")
            if accepted == (3 if CONTROL else 300) or not w.signal(id, "deposit", 1):
                return accepted - workflow.result(w.client, id, timeout=60)
            time.sleep(0.01)

    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
        lost = sum(pool.map(count_lost, (f"{sdk}/till/{number}" for number in range(20))))
        findings.append((sdk, lost == 0, f"20 tills left out {lost} deposits that `signal` had accepted"))
    finish(findings)
