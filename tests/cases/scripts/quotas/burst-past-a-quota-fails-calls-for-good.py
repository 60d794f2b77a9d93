"""A tenant has a quota of 100 calls a second, and its client knows three engines. It makes 300 appends a
second for 6 s, and from then on 70. An overload ends when its cause does, so the appends of 20 to 30 s after
the burst, by when all of that has timed out, must succeed. The control has no burst. `--engines 1` gives it
one endpoint.
"""

import os

from kit.callers import output, python, typescript
from kit.case import CONTROL, finish, given, option
from kit.secured import SecuredCluster

PYTHON = """
import asyncio
async def main():
    client, began, calls = metalog.AsyncClient(ENDPOINTS), time.monotonic(), []
    while (now := time.monotonic() - began) < END + 10:
        while len(calls) < 70 * now + BURST * min(now, 6):
            calls.append((now, asyncio.create_task(client.append("python/1", "x"))))
        await asyncio.sleep(0.01)
    await asyncio.wait([call for _, call in calls])
    print(sum(bool(call.exception()) and END - 10 <= at < END for at, call in calls))
asyncio.run(main())
"""
TYPESCRIPT = """
const began = performance.now(), calls = [];
for (let now = 0; now < END + 10; now = (performance.now() - began) / 1000) {
  while (calls.length < 70 * now + BURST * Math.min(now, 6))
    calls.push(c.append("typescript/1", "x").then(() => false, () => END - 10 <= now && now < END));
  await new Promise((resolve) => setTimeout(resolve, 10));
}
console.log(String((await Promise.all(calls)).filter(Boolean).length));
"""

with SecuredCluster(engines=3) as c:
    at = ",".join(engine.endpoint for engine in c.engines[: option("--engines", 3)])
    callers = {}
    for name, start, code in ("python", python, PYTHON), ("typescript", typescript, TYPESCRIPT):
        c.cli("quota", "set", name, "--rate", 100, *c.target())
        os.environ["METALOG_TOKEN"] = c.token("--tenant", name, "--append", name + "/")
        code = code.replace("ENDPOINTS", repr(at)).replace("END", str(option("--end", 36)))
        callers[name] = start(at, code.replace("BURST", "0" if CONTROL else "230"))
    failed = {name: output(caller, option("--end", 36) + 40) for name, caller in callers.items()}
    given(all(map(str.isdigit, failed.values())), failed)
    print(
        f"the engines admitted {sum(each.metric('engine_scans_total') for each in c.engines):.0f} "
        f"reads of the tail"
    )
finish([(name, int(count) < 7, f"{count} of 700 appends failed") for name, count in failed.items()])
