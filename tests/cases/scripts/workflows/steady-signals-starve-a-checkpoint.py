"""This is the account of docs/workflows.md, "Long lives". It gets 3,000 deposits a second for 20 s, fewer
than it can take. It must keep up: at least half of its checkpoints must come while the deposits do.
--control: the same deposits come in one burst each second, which leaves gaps.
"""

import asyncio
import itertools
import time

import metalog
from kit.case import CONTROL, finish
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def account(context, balance):
    for _ in range(1000):
        balance += await context.wait_for("deposit")
    return workflow.Checkpoint(balance)
"""
TS = """
async function account(context, balance) {
  for (let n = 0; n < 1000; n++) balance += await context.waitFor("deposit");
  return new workflow.Checkpoint(balance);
}
"""
RATE, SECONDS = 3000, 20


async def deposit(addresses, id):
    client, began, sending, sent = metalog.AsyncClient(addresses), time.monotonic(), set(), 0
    while (now := time.monotonic() - began) < SECONDS:
        while sent < (RATE * (int(now) + 1) if CONTROL else int(RATE * now)):
            sent += 1
            sending.add(task := asyncio.create_task(workflow.signal_async(client, id, "deposit", 1)))
            task.add_done_callback(sending.discard)
        await asyncio.sleep(0 if not CONTROL else 0.01)
    await asyncio.gather(*sending)
    return sent


with World() as w:
    findings = []
    for sdk in sdks("py", "ts"):
        function, id = w.serve(sdk, TS if sdk == "ts" else PYTHON), f"{sdk}/account/1"
        w.start(id, 0)
        w.await_waiting(id)
        began = time.time() * 1000
        sent = asyncio.run(deposit(w.addresses, id))
        ended = time.time() * 1000
        time.sleep(8)
        function.kill()
        times = [record.time for record in w.client.records(id) if record.id.endswith("checkpoint")]
        during = [began, *(it for it in times if it < ended - 100), ended]
        stall = max(later - earlier for earlier, later in itertools.pairwise(during)) / 1000
        findings.append(
            (
                sdk,
                len(during) - 2 >= sent // 2000,
                f"of {sent // 1000} checkpoints, {len(during) - 2} came while deposits did and "
                f"{len(times) - len(during) + 2} "
                f"in the 8 s after; the account stood still for {stall:.1f} s",
            )
        )
        w.cli("workflows", "cancel", id, "--force")
    finish(findings)
