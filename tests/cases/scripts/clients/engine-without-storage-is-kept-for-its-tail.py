"""The first of a client's two engines reaches the sequencers but no storage node. The client appends, and
meanwhile keeps reading the tail, which that engine can serve. It must leave the engine all the same, so that
appends are fast again after the first seconds. The control cuts nothing.
"""

from kit.callers import output, python, summary, typescript
from kit.case import CONTROL, verdict
from kit.local import Cluster, configured_engine
from kit.network import ExtraEngine

PYTHON = """
import asyncio, metalog

async def main():
    client, slow = metalog.AsyncClient(ENDPOINTS), 0
    for _ in range(20):
        began, append = time.time(), asyncio.create_task(client.append("p", "x"))
        while not append.done():
            await client.tail()
            await asyncio.sleep(0.05)
        slow += time.time() - began > 0.8
    print(slow)

asyncio.run(main())
"""
TYPESCRIPT = """
let slow = 0;
const reader = setInterval(() => c.tail(), 50);
for (let n = 0; n < 20; n++) {
  const began = Date.now();
  await c.append("t", "x");
  slow += Date.now() - began > 800;
}
clearInterval(reader);
console.log(slow);
"""

with Cluster(engines=1, set="cluster.local_transport=tcp") as c, ExtraEngine(c, "127.0.0.1:7400") as near:
    both = f"{near.address},{configured_engine(c)}"
    if not CONTROL:
        near.cut_off(c.nodes("storage"))
    callers = {
        "python": python(both, PYTHON.replace("ENDPOINTS", repr(both))),
        "typescript": typescript(both, TYPESCRIPT),
    }
    said = {name: output(caller, 60) for name, caller in callers.items()}
    wrong, saw = summary(
        {
            name: (not text.isdigit() or int(text) > 5, f"{text} of 20 appends took over 0.8 s")
            for name, text in said.items()
        }
    )
verdict(not wrong, saw)
