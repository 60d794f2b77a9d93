"""docs/managing-workflows.md: "If you stop an engine, its limited calls go on counting, and their workflows
get no other call until the run ends or the timeout passes." The limit is two at a time. A workflow makes two
steps side by side under it, and three more workflows wait. The engine is stopped with SIGTERM and started
again, as in a deploy. Then one of the two steps fails, while the other goes on. Never may more than two
calls be under way. --control: that step succeeds. --stay: it fails, but the engine isn't stopped.
"""

import signal
import sys
import threading
import time

from kit.callers import typescript
from kit.case import CONTROL, TS_SDK, free_port, given, later, until, verdict
from kit.secured import SecuredCluster
from metalog import workflow

FUNCTION = """
const { workflow } = await import("SDK"), http = await import("node:http");
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const told = line(), running = [];
const book = (context, name, work) => context.step(name, async () => {
  running.push(name);
  console.log("calls", ...running);
  await work().finally(() => running.splice(running.indexOf(name), 1));
}, { limit: "dhl" });
const slow = () => sleep(25000);
const brief = async () => { await told; if (FAILS) throw new Error("the carrier said 500"); };
const ship = (context, name) => name !== "a" ? book(context, name, slow)
  : Promise.all([book(context, "a-out", slow), book(context, "a-back", brief)]);
http.createServer(workflow.nodeHandler(c, { "shipment/": ship })).listen(PORT, "127.0.0.1");
await sleep(300000);
"""

seen, port = [], free_port()
with SecuredCluster(secret=False) as c:
    client = c.client()
    code = FUNCTION.replace("FAILS", "false" if CONTROL else "true").replace("PORT", str(port))
    function = typescript(c.engine.endpoint, code.replace("SDK", TS_SDK))
    later(function.kill)

    def listen():
        for line in function.stdout:
            if line.startswith("calls "):
                seen.append(line.split()[1:])

    threading.Thread(target=listen, daemon=True).start()
    workflow.register(client, "", f"http://127.0.0.1:{port}/")
    workflow.set_limit(client, "shipment/", "dhl", concurrency=2)
    time.sleep(2)
    workflow.start(client, "shipment/a", "a")
    given(until(lambda: len(seen) == 2), f"the steps weren't called: {seen}")
    for name in "bcd":
        workflow.start(client, "shipment/" + name, name)
    if "--stay" not in sys.argv:
        c.engine.stop(signal.SIGTERM)
        c.engine.start()
    time.sleep(4)
    given(len(seen) == 2, f"before any failure, these ran together: {seen}")
    print(file=function.stdin, flush=True)
    time.sleep(8)
    verdict(max(map(len, seen)) <= 2, f"under a limit of 2, the calls under way at each start were {seen}")
