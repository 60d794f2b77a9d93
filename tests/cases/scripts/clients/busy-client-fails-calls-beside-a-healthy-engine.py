"""A TypeScript client makes 4,000 appends of 2 KB a second through two engines with 16 MiB. The first is cut
off from storage. The second can carry that load, so the client must move there, and no append may time out.
In the control the client knows only the second. `--old` uses the SDK of METALOG_OLD_BINARY's checkout.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from kit.callers import output
from kit.case import CONTROL, option, spawn, verdict
from kit.network import Net

LOAD = """
const [sdk, endpoints, rate, size] = process.argv.slice(1), data = Buffer.alloc(Number(size));
const client = new (await import(sdk)).Client({ endpoints }), calls = [], began = performance.now();
for (let now = began; now < began + 20_000; now = performance.now()) {
  while (calls.length < ((now - began) * rate) / 1000)
    calls.push(client.append(`t${calls.length % 30}`, data).then(() => performance.now() - now,
        () => Infinity));
  await new Promise((resolve) => setTimeout(resolve, 10));
}
const times = await Promise.all(calls);
console.log(JSON.stringify([0, 3000, Infinity].map((least) => times.filter((ms) => ms >= least).length)));
"""

root = Path(os.environ["METALOG_OLD_BINARY"]).parents[2] if "--old" in sys.argv else Path.cwd()
settings = f'[engine]\nmemory = "{option("--memory", "16MiB")}"\n[storage]\nsegment = "8MiB"'
with Net(routed=True, shards=4, settings=settings) as c:
    endpoints = ",".join(map(c.address, c.of("engine")[CONTROL:]))
    words = (
        f"{root}/clients/typescript/dist/index.js",
        endpoints,
        option("--rate", 4000),
        option("--size", 2000),
    )
    load = spawn("node", "--input-type=module", "-e", LOAD, *words, stdout=subprocess.PIPE, text=True)
    time.sleep(2)
    c.cut(["engine0"], [*c.of("storage"), "engine1"])
    count, slow, failed = json.loads(output(load, 60))
verdict(not failed, f"of {count} appends, {failed} failed and {slow - failed} more took over 3 s")
