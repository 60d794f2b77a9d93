"""Values may have up to 1 MiB. An account's state has 900,000 bytes, and never changes. Its first
checkpoints work. It must go on after 10,000 deposits too. --control: the state has 800,000 bytes.
"""

import time

import metalog
from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def account(context, state):
    for _ in range(2000):
        if await context.wait_for("deposit") == 0:
            return "closed"
    return workflow.Checkpoint(state)
"""
TS = """
async function account(context, state) {
  for (let n = 0; n < 2000; n++) if ((await context.waitFor("deposit")) === 0) return "closed";
  return new workflow.Checkpoint(state);
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/account/1"
        w.start(id, "x" * (800_000 if CONTROL else 900_000))
        for batch in range(10):
            w.client.gather(
                metalog.request.append(
                    id, '{"event": "deposit", "value": 1}', id=f"signal/{batch}-{n}", hold="if_new"
                )
                for n in range(1000)
            )
            time.sleep(0.3)
        w.signal(id, "deposit", 0)
        # A run may time out on a busy machine, and the next then goes on.
        status = until(lambda id=id: w.has_ended(id), 150, 1)
        given(status or w.show(id).state not in ("running", "waiting"), w.describe(id))
        made = sum(it.endswith("checkpoint") for it in w.ids(id))
        findings.append(
            (sdk, status or made == 0, f"after {made} checkpoints the account is {w.describe(id)}")
        )  # A limit from the first on is clear.
    finish(findings)
