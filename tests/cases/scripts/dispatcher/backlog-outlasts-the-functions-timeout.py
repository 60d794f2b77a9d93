"""Each call reads a workflow's whole backlog of signals. That takes longer than the function's timeout here.
Three short rounds must end all the same, within 30 s. --control: the backlog is short.
"""

import json

import metalog
from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def count(context, taken):
    taken.append(await context.wait_for("job"))
    await context.step("work", lambda key: bank("work", key, context.id))
    return taken if len(taken) == 3 else workflow.Checkpoint(taken)
"""
TS = """
async function count(context, taken) {
  taken.push(await context.waitFor("job"));
  await context.step("work", (key) => bank("work", key, context.id));
  return taken.length === 3 ? taken : new workflow.Checkpoint(taken);
}
"""
with World(set="dispatcher.timeout=1s") as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        process, id = w.serve(sdk, TS if sdk == "ts" else PYTHON), f"{sdk}/count/1"
        for first in range(0, 1000 if CONTROL else 200_000, 1000):
            jobs = range(first, first + 1000)
            w.client.append_batch(
                id, [metalog.Entry(json.dumps({"event": "job", "value": n}), f"signal/{n}") for n in jobs]
            )
        w.start(id, [])
        until(lambda id=id: w.client.by_id(id, "result"), 30, 0.5)
        process.kill()
        result = w.client.by_id(id, "result")
        is_right = result and json.loads(result.data) == {"value": [0, 1, 2]}
        findings.append((sdk, is_right, f"after {w.calls[id]} calls its result is {result and result.data}"))
    finish(findings)
